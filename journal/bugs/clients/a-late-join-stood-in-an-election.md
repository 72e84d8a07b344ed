# A join that landed late stood in an election

> Area: clients. Status: current. Result: The Go module deletes an unanswered join's candidacies whenever they turn up, for two minutes.

**Found by** holding a [join](../../go-module-on-one-stream.md) at a proxy until its repeat had been answered, as a frozen node would.

The repeat deleted the first attempt's candidacy before that existed. The late copy then created it, under a lease that nobody renewed.
Once it came first, its election had no working leader until the lease expired, and observers were given a leader's name all the same.
Over etcd's API a late copy has the same lease and key as its repeat, and changes nothing.

The candidacy's name is random and was never used, so deleting it is always safe. The session now follows those names, and reads them after each move.
Only an instance with an unanswered join pays for that. One that leaves or dies first can still leave a candidacy for a TTL.

A late copy can also overwrite the key of a newer instance of the same name, if the older one went on over etcd's API. The older one is then `Replaced` already, and does not look again, so the key stays until the copy's lease expires (late-join-1).

**Test.** `TestAJoinThatArrivesLateDoesNotStand`, with and without `Attach` on the next node.

# A lock or a lease was granted after the lease had ended

> Area: leases. Status: current. Result: A node confirms that it is current before it grants.

**Found by** the lease and front-end checks: leases-3, front-11, leases-4. K9 is the part that no server can fix.

## leases-3: a slow link

A node granted from a state as old as its confirmation's way back, and never looked at the lease. With 1.2 s of delay it told a
candidate that it had won, 0.9 s after the next one had.

Now the lease must have more time left than has passed since the node proposed its latest applied write
(`Currency::lasts_until`). Otherwise the node commits an empty renewal and looks again. The find proposed counting from a read's
confirmation, with a margin. No margin is enough: advances that the leader has logged and not committed are not in that state, and
with slow disks they add up to seconds. A write's entry is stamped after it was proposed, so it needs none.

Cost: on a shard that has written nothing for about a TTL, a contended handover takes a commit in place of a read's round.

## front-11: a shut window

Freshness was checked when a reply was queued, and the queue could wait for the client's HTTP/2 window without limit.

A handler now claims room in both windows first, then checks freshness, and the reply is framed at once (`session/claims.rs`). While
a claim is open, other streams leave the last 1 KiB of the connection's window, or a busy watch would take every opening. JSON over
HTTP/2 uses the same claim. Renewing again on a timer until the window opened was rejected: it would keep a frozen client's lease
alive for ever.

Cost: a client whose window is shut is not renewed until it opens it.

**What is left (K9).** A framed reply can still wait in the socket, a proxy or the client, and a node cannot see or recall it. A grant
for a name of over 450 bytes may be framed only in part. So a client that counts its TTL from the reply's arrival can always be late.
Counting from the sending is safe under any delay, and Tidewater's clients do that.

## leases-4: a tie

Two keys that one transaction created have one token, and each saw nobody ahead. A call that finds its key tied with another lease's
now fails with FailedPrecondition. Putting the key again was rejected, since another client may already hold the lock by it.

**Tests,** in `tests/go/front`: `TestLaggingNodeGrantsNoLockAfterTheLeaseHasEnded`,
`TestNothingIsGrantedFromBehindAShutWindowAfterItsLeaseHasEnded`, `TestRenewalIsAnsweredBesideAStreamThatAlwaysHasMore`,
`TestCandidatesWhoseKeysShareARevisionAreRefused`.

# A holder that renews late lost its lease to a short lag

> Area: leases. Status: current. Result: Any lag of 0.5 s holds the clock while a lease is about to end whose holder is not known to be punctual.

**Found by** a review of [which lags hold the clock](../../lags-that-hold-the-clock.md), which assumed that the usual clients renew with two thirds left. etcd's C++ client renews a second before the end.

**Shown** on three real nodes. A lease of 8 s is renewed after 7 s, and the renewal waits 1.7 s behind a large write on a follower's link. 0.5.0 and the build before that rule kept the lease in three runs of three. The rule lost it in all three. P7 held, since the TTL had passed. But a live session was lost beside a healthy majority.

**Fix.** The state counts, for each second, the leases that end in it and whose holders are not [punctual](../../grace-for-the-living.md). While one ends in the next 2 to 3 s, the old limit of 0.5 s holds. The count is derived, so nothing new is logged or hashed. A punctual holder's renewal does not touch it.

| Option | Verdict |
|---|---|
| Tell holders to renew earlier | [Rejected before](deferred-grace.md), for the same client |
| Go by the client's user agent | Proxies replace it, and scripts renew late too |
| Remember holders that have renewed late | A first renewal would have no cover |
| Search the leases that are about to end | A dead fleet of 400,000 has most of them |
| Put off only those leases, as a reprieve does | Dead holders would then wait for nobody else. Not built: it needs a new mark in the log |
| **Count them by their end** | Chosen |

**The cost.** A dead holder that had never renewed, or whose last renewal was lengthened or late, looks the same. If a node lags as its lease ends, the clock stops within the budget, as in 0.5.0. How often that happens in a blip of 400,000 was not measured.

**Not covered.** A punctual holder that suddenly renews with under a quarter of its TTL left. And if a node's reports wait in the same queue as its renewals, the hold comes too late for a holder with a second to spare: a delay that grew slowly to 1.4 s lost the lease on 0.5.0 too.

**Tests.** `TestLateFirstRenewalSurvivesALaggingNode`, and the simulator's gray failures, which now play both sides of the rule with a TTL of 8 s. Its other leases have 2 s, for which the limit never changed.

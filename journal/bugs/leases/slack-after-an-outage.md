# A pause or a cut lengthened a node's leases by up to 5 s (partly open, with a proof)

> Area: leases. Status: current. Result: A round of renewals that is still out looks every 100 ms for a pause of its process, or for the lack of a leader.

**Found by** recorded runs, three of five of which failed the usual bound on expiry. [An earlier entry](../../late-expiries-were-slack.md) traced that to the slack.

**Cause.** A node asks for twice the time that its last rounds took. A round that had waited out a pause or a cut counted in full, though the next one was quick.

**Fix.** A round of renewals that is still out looks every 100 ms for a pause of its process, or for the lack of a leader. It is then timed from the end of that outage, unless another came in the 10 s before. No lease ends early for it: an answer is still given only within the slack that was logged.

An abandoned lease of 8 s that was renewed across a cut of 2.7 s, on a node that then died, lasted 14.3 s. It now lasts 9.5 s.

**Tried, and undone.** Every outage was left out. A node that ran in bursts shorter than a round then never asked for enough: it committed puts, and acknowledged no renewal in 30 s, against 15 (0.4/fix14-4). So recurring outages still lengthen its leases: after two spells without a leader, one of 8 s lasted 14.0 s (0.4/final-1).

**Cost.** If rounds really are slow after an outage, a renewal is made once more.

**Test.** `freshness::an_outage_adds_no_slack_unless_another_came_shortly_before`.

## Rounds that really are slow: no fix exists (`slack-1`)

P7 promises a TTL from the reply. So a node whose round takes d must log a slack of at least d, before it knows how long that round will take. Suppose that it logs a slack s, and dies just after its reply. The survivors see the same log whether that reply came at once or at the end of s. So they must keep the lease for its TTL and s, and [for the grace](../../grace-floor.md#the-floor) of any fault. With the most slack and the whole budget, that is 18 s for a TTL of 8.

`tests/known-bugs/core/slow_round_lengthens_a_lease.py` shows 17.8 s, after one slow sync whose renewal [was repeated early](renewal-waited-for-four-syncs.md). The leases that were 2.1 s late [behind starved replicas](../../check-of-claims-and-late-writes.md) fit this, but were not traced.

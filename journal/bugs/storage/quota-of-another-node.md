# A smaller node ran out of memory under another's quota (K35)

> Area: storage. Status: current. Result: Each node lists its quota in the roster, and judges writes by the least of its own and the voters'. The quota still travels in the proposal, so apply and the formats are unchanged.

**Found by** reading the journal of the default quota, and shown on real processes.

**How it showed.** A write is judged by the quota of the node that takes it, but every node holds it. So a
node with less memory came to hold more than its own quota allowed.

**Fix.** Each node lists its quota in the roster, and judges writes by the least of its own and the voters'.
The quota still travels in the proposal, so apply and the formats are unchanged.

**Cost.** A voter with too small a quota now stops puts everywhere, as in etcd, and raising the quota takes effect
once every voter has it. A node learns the others' quotas within about two seconds of its start or theirs.
Behind an older leader or relay it goes by its own, as before.

**A voter that is down (operator-66).** At first the others remembered its quota. A test of the operator's tools restarted one voter with a quota
below the data, and then stopped it. The others went on refusing every put and session, against P8, and only until their own restart.
They now forget a voter that the leader has not listed for 15 election timeouts. Forgetting at once let the store outgrow a voter that was only paused (fix-4).
It still can while one is down for longer, as in `76c9deb`. A lapsed quota is removed, or it would return while its voter starts (last-2).

**Tests.** `a_quota_outlasts_a_pause_of_its_voter_but_not_a_long_absence`, `every_node_keeps_to_the_least_of_the_voters_quotas_until_that_voter_is_down`.

## Replicas

A replica holds all live data in memory, and never limits others' writes. If the others may write more than its memory takes,
both cannot hold. Counting replicas would let any small one that attaches stop every put and, past the reserve, every new session. Having it
stop at its quota would end replicas that still have room, since the quota is under half of memory. So a replica, like
a learner, must have the voters' memory. Its `status` and the quota's alert fail well before it runs out.

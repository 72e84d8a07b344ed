# One stale copy kept its vote (members-9, K2, operator-11)

> Area: recovery. Status: current. Result: A copy that may be from before a change of voters keeps its incarnation only if most members are copies, as when a whole cluster moves.

**Found by** the simulator (seed 7023763), and then on real processes (members-9). A test of upgrades found operator-11.

**How it showed.** While one of three voters was being replaced, another's folder was copied back, and a committed write was lost. So it was when a copy made before the upgrade from 0.1.0 was put back beside a bare majority.

**Cause.** A copy keeps its incarnation when the originals are no majority, and during a replacement one original of two voters is none. The two voters share every write that they have committed, but not one that the copy's original committed with the voter that has left. `member remove` has the same window. A folder of 0.1.0 has no birthmark, so its copy was not seen as one.

**Fix.** A copy that may be from before a change of voters keeps its incarnation only if most members are copies, as when a whole cluster moves. One that knows the newest membership was made after the last write under any earlier one. One that lacks a single change, which left the voters alone, is as good: at first it too was held back, which stopped a current copy made just after `member update` (disks-25, found by a test of this fix). A log that only 0.1.0 has written asks a majority first: no cluster leaves format 1 until every member has stamped its log, so after that such a log is a copy.

A copy of a 0.1.0 folder that is put back while the cluster is still in format 1 cannot be told from its original, and counts as a silent rollback.

**Cost.** That stale copy now waits for an operator, where it often lost nothing. A node's first start after 0.1.0 takes one more round trip.

**Tests.** `node::a_copy_from_before_a_voter_left_keeps_its_vote_only_among_a_majority_of_copies`, which is the seed's case, and `node::a_folder_of_format_1_is_a_copy_once_the_cluster_has_left_that_format`.

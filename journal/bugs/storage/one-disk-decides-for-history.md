# One node's disk or clock decided for history (storage-6, storage-10, storage-13, K17, K7)

> Area: storage. Status: current. Result: History is compacted for room only if a majority cannot afford it.

**Found by** the tests of storage on real processes, with small disks. K17 was read in the code.

**How it showed.** Another program filled the leader's disk for three seconds, and every node lost its
history (storage-6). A follower with a smaller disk filled it with history and dead values, and every
node refused puts for good (storage-10). Each restart made history young again (storage-13). After an
import, quiet watches were reminded of a compaction by count that was far off (K17).

**Cause.** The budget for history was the leader's own, and no other node had one. Ages were kept only in
the names of segments. `half_retention` counted the revisions that an import had skipped.

**Fix.**
- The leader asks the voters how much history each can afford, and compacts only what a majority cannot. One
  that does not answer is no reason to compact. An older build counts as being like the leader.
- A node that is over its own budget drops its oldest history, but only when its history grows on a tight
  disk, or when a merge needs the room. It does not fetch that history again until it has room.
- The clock and the ages of unsealed revisions are saved in `dates`, at most once a second and at least
  once a minute. A restart loses the time since.
- `half_retention` uses `revision_before`.

**Cost.** The leader makes two small calls a second to each voter once it has 24 MiB of history, and a
compaction by size comes up to half a second later. A node with less history than the others says so in
`status`, and watches that need the rest must go to another node. A sole voter's disk still decides alone.

K7 has [its own entry](history-that-could-be-kept.md).

**Tests.** In `crates/node/tests/cluster/space.rs`:
`history_is_compacted_only_by_what_a_majority_of_disks_can_afford`,
`a_small_disk_drops_its_own_history_and_goes_on_merging`, `history_keeps_its_age_through_a_restart`, and
`half_of_a_retention_by_count_leaves_out_skipped_revisions`.

leases-6, where a node that had just restarted sent no progress notice, had storage-13's cause: history's age was lost at a restart.
Its script passes with that fix, and it has no test of its own.

# A quiet watch could not resume (core-12, leases-1, K41)

**Found by** the tests of the core and of leases, on real processes.

**core-12.** With a retention by count of under a second of writes, a quiet watch's place was compacted before its
notice came: both ran once a second. The leader now compacts by count only what was already past half of the
retention 5 s before. That costs up to 5 s more of history.

**Test.** `compaction_by_count_waits_until_quiet_watches_can_have_been_told`.

# Two commands named a revision that could not be used (operator-63, operator-69)

> Area: storage. Status: current. Result: The messages say what can be used.

**Found by** a test of the operator's tools on real processes.

**operator-63.** After a compaction into the revisions that an import skipped, `history KEY` failed as compacted. The call that finds its start still named the compaction's own revision.
It now names the oldest that can be watched from. `an_import_reuses_no_revision_that_etcd_reached_after_its_snapshot` shows it.

**operator-69.** A refused removal names a compaction that gives the missing history up. If no key had changed since the gap, that revision was in the future, and the compaction was refused.
The refusal now says to make a put first. `a_compaction_past_the_head_is_advised_only_after_a_put` shows it.

Neither costs anything.

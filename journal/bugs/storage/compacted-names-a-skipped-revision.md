# "Compacted" named a revision that was itself refused (operator-29)

> Area: storage. Status: current. Result: The error names the end of the skipped revisions.

**Found by** a test of the operator's tools on real processes.

**How it showed.** After an import the store was compacted to a revision that the import had skipped. An old watch was told
"compacted at 26", and a watch from 26 was told "compacted" again.

**Cause.** Replies named the compaction point, though no skipped revision can be read or watched from.

**Fix.** They name the end of the skip, and history starts there. The state and its hash are unchanged, so builds may mix. It costs nothing.

**Tests.** `a_compaction_to_a_skipped_revision_names_one_that_can_be_watched_from`,
`skipped_revisions_cannot_be_read_or_resumed_from_and_are_not_counted`.

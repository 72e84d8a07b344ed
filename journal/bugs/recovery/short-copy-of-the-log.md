# A short copy of the log was served (0.4/tools2-1, 0.4/tools2-5)

> Area: recovery. Status: current. Result: A copied note counts against a log.

**Found by** following the manual's move of a log on real processes, with one slip: the copy was made before the stop.

**How it showed.** The last 50 writes were gone, and their revisions were used again. That took the data folder being copied too (tools2-1), or the move coming with the upgrade from 0.3.0 (tools2-5).

**Cause.** A start ignored the data folder's note of the log's end if that note was itself a copy, since it might have been copied later than the log. But then the log is short. And 0.3.0 leaves no note, which passed for a note with nothing against the log.

**Fix.** A copied note counts against a log. A copy is also compared with the data folder's own `log/`, as a backup already did. A sole voter then stops, and other voters wait for whole logs.

[The survey's rule](survey-took-silence-for-proof.md) alone makes both cases wait for `vouch --accept-loss`. That was not enough, since an operator who believes the copy to be current would give it.

**Cost.** A copy of a running sole voter whose log was copied before its note no longer starts. It takes `backup --from-data-dir --accept-loss` and a restore.

**Left.** The comparison with `log/` goes by term and commit index, so it can miss the very last write. With no note and no original there is nothing to compare. Both then wait for the operator.

**Tests.** `apart::a_short_copy_is_told_by_its_original_where_an_older_build_left_no_note`, and `apart::a_lone_voter_opens_a_copy_of_both_folders_unless_the_log_was_copied_too_early`, which used to demand that the short log starts.

The scripts that first showed this copy a running log, and often failed on a temporary file that vanished meanwhile. They were run again with such files left out.

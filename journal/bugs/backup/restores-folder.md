# A restore refused an inner log disk, and left its mark behind

> Area: backup. Status: current. Result: A mounted, empty log folder is accepted.

**Found by** a tester's scripts on real processes.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `0.4/tools6-10` | A restore refused an empty `--wal-dir` that was mounted inside the data folder | The mount point counted as data | The log's folder must be empty, and the entry that leads to it is left alone |
| `0.4/tools6-9` | Long after a restore, a takeover's survivor exited with "an unfinished restore" | A power cut had brought `tidewater-unfinished` back, and it counted once the identity had moved | Each start removes it from a complete folder. A sync alone would have left the crash before the removal |

**Cost.** None.

**Tests.** `an_empty_log_folder_may_be_inside_the_data_folder` and `a_start_removes_the_mark_that_a_crash_has_left_in_a_complete_folder`.

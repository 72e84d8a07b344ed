# More ways in which old copies passed for originals

> Area: recovery. Status: current. Result: `log-reach` gets a new file within half a second of any growth.

All are gaps in [the fix for copies that are written over a folder](copied-over-in-place.md), **found by** testers' scripts on real processes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| `0.4/tools4-2` | A copy of a running node was served after a crash | `log-reach` got a new file only at a checkpoint | It gets one within half a second of any growth of the log |
| `0.4/tools6-1` | On ext4 with small inodes, up to 3 clusters of 8 served old copies | There are no birth times, and the note took turns among a few inode numbers | The inode's generation stands in for the birth time |
| `0.4/tools6-6` | On XFS, a power cut during the wait ended it | The copied note was not synced, and an empty one counted as none | A start syncs every file at the top of the data folder. A blank note counts as a copy, since the node never writes one |
| `0.4/tools6-4`, `0.4/tools6-5` | After all data folders and one log were moved, nothing ended the wait. A takeover refused waiting copies | A node whose data folder alone was a copy told its peers that it was an original | It describes itself as the survey counts it |
| `0.4/fix11-2` | The same wait, beside a log that was rolled back in place | That node still said so while it enrolled | The same |

The renewed note keeps its contents. If it followed the log, a plain `cp` of a running node would often have a note from after its log, and be refused as rolled back.

**Cost.** Two small synced writes a second while the log grows, off the path of a commit. With `--wal-dir` there were those already.

**Tests.** `voters_that_were_overwritten_by_copies_made_while_they_ran_wait_after_a_reboot`, `a_loss_can_be_accepted_after_all_data_folders_and_one_log_were_copied`, `a_moved_voter_keeps_its_vote_beside_a_log_that_was_rolled_back` and `apart::a_copied_note_still_shows_after_a_power_cut_…`. A unit test covers how generations compare. Only the find's script, which needs root, runs on such a file system.

## Left: the last half second

A copy that is made after the note's last new file has the bytes and inodes of the folder at that time. `tests/known-bugs/core/copy_just_before_a_power_cut.py` shows it served.

**Tried.** Only a new file before each acknowledgement could show it. A build that made one after every sync of the log took 1.5 to 1.9 ms for a put, against 1.1 ms. It failed `deleting_and_compacting_bring_back_a_disk_with_no_byte_free`, since a full disk has no room for that file. Leaving the file out there would reopen the gap on such a disk, and still slow every commit. It was not kept.

A file system with neither birth times nor generations can also give an old note its own inode number back.

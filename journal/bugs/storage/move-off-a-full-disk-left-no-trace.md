# A log that was moved off a full disk left no trace

> Area: storage. Status: current. Result: If the log has moved, the start spends the ballast on the file, and fails if there is still no room.

**Found by** a tester's check of the operator's tools (0.4/tools6-13). Other files had filled three voters' disks, and their logs were moved to `--wal-dir`. After
20 deletions and a reboot without that flag, the old `log/` was served: the keys were back, and revision 41 followed 61.

**Cause.** The data folder's `log-moves` is what tells a log that was left behind. A start went on if that file found no room, so that a full node could be given deletions.

**Fix.** If the log has moved, the start spends the ballast on the file, and fails if there is still no room. A start with the same log goes on as before.

**Not built.** Overwriting the file in place: that needs room too on a file system that copies on write, and is not atomic.

**Cost.** With no byte free and no ballast, the operator must free a few kilobytes before the move. Deleting the old `log/` does it.

**Test.** `a_log_that_moves_off_a_full_disk_is_not_used_until_the_move_is_recorded`.

# The log took the room of a checkpoint that would have fitted (full-7)

> Area: storage. Status: current. Result: A failure records how much room the checkpoint needs.

**How it showed.** A lone node's store had filled its disk, and deletions then wrote 100 MB of log. In [a few runs](../../final-check-format-4.md) nothing committed any more.

**Causes.** 24 further runs on a busy machine did not show it, so these come from that record and from reading the code.

- Any checkpoint that ran out of room counted as one that cannot fit, even if a merge or history had taken the room only for a moment. The log was then free to take the last byte during the 15 s before the next try.
- One that ran out of room in its last write did not count at all. So the log went on waiting for it, and no history was dropped for the log.
- Just after a trim the log leaves nothing free, and a new spare segment could take 16 MiB of the checkpoint's room at once.

**Fix.** A failure records how much room the checkpoint needs. The log may have the room only while there is less, and the checkpoint is tried again as soon as there is enough. A second failure in what looked like enough room counts as not fitting, so a wrong estimate cannot hold up the log for good. A new spare always leaves the room.

**A wrong guess.** Every run logged abandoned checkpoints whose history did not fit. Those are tried again after a second and release nothing, so they are not the cause.

**Tests.** `the_log_has_a_checkpoints_room_only_while_that_would_not_fit` forces the first two, and `a_spare_segment_leaves_a_checkpoint_its_room_though_entries_need_not` the third.

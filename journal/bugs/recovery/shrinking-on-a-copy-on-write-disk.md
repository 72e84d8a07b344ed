# A node did not start in the middle of shrinking a run on btrfs

> Area: recovery. Status: current. Result: A patch that finds no room stays, and the run is read through it (`patch/view.rs`).

**Found by** [a check of shrinking in place](../../check-room-without-a-copy.md), from reading (0.4/J9). It was then shown on a btrfs of 800 MiB: a node was killed in
mid-step, another program left it 3 MiB, and its start failed with "no space left".

**Cause.** A start finished the step by writing its patch over the run. A file system that copies on write needs room for that.

**Fix.** A patch that finds no room stays, and the run is read through it (`patch/view.rs`). The next start or shrinking finishes it, and a merge makes it needless.
The node on btrfs now serves. The same holds if the room runs out in mid-step while the node runs. The files are as before.

**Not built.** A spare file for the start to delete: a second stop would find it spent. No shrinking in place on such file systems: it works there while a step fits.

**Cost.** Each reader of such a run holds the patch, of about 8 MiB. A sync that fails on a full disk still stops the node, as the manual says.

**A bad sector.** A step saves the rest of its last page, so an unreadable sector there put off every try. The step now goes on to a later block, and overwrites
the sector. Only a stretch that is unreadable for a whole step still puts shrinking off, and such a disk must be replaced.

**Tests.** `a_start_needs_no_room_for_such_a_run_on_a_disk_that_copies_on_write` stops at every disk operation. `a_bad_sector_at_the_end_of_a_step_does_not_stop_shrinking`.
`a_failed_read_only_puts_off_shrinking_in_place` required that some single sector put it off. It now requires that none does, and that a long stretch does.

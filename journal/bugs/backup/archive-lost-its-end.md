# An archive that had lost its newest objects restored an older state

> Area: backup. Status: current. Result: A restore notices a lost end, unless the whole archive was put back.

`0.4/M15`, found by reading the manual's limits against the promises. `restore` without `--at` took whatever was left for the latest state, and exited with 0.

It now refuses if the archive itself shows the loss: a full backup or a checksum names a segment after the last one there. That covers a lost `log/`, and a copy that stopped before the newest full backup's segment. It costs three listings. The test is `an_archive_that_shows_the_loss_of_its_end_gives_no_latest_state`.

That left the loss of the last few segments. So the uploader now also writes the number of each segment to the object `end`, before it reports the segment as saved. That costs a small put for each segment, and a copy of a live archive is refused if it took `end` after `log/`. A paused uploader can only lower the number. The test is `the_loss_of_even_one_newest_segment_is_noticed`.

What remains has no fix. An archive that is put back as a whole is byte for byte that of an uploader that stopped earlier, so no reader can tell them apart. Refusing every end that is long before the restore was weighed and not built. It would stop nearly every restore after a real disaster, and still pass a loss of the last minutes.

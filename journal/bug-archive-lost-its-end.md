# An archive that had lost its newest objects restored an older state

`0.4/M15`, found by reading the manual's limits against the promises. `restore` without `--at` took whatever was left for the latest state, and exited with 0.

It now refuses if the archive itself shows the loss: a full backup or a checksum names a segment after the last one there. That covers a lost `log/`, and a copy that stopped before the newest full backup's segment. It costs three listings. The test is `an_archive_that_shows_the_loss_of_its_end_gives_no_latest_state`.

The rest is open. An archive without its last few objects is byte for byte that of an uploader that stopped earlier, so no reader can tell them apart. Refusing every end that is long before the restore was weighed and not built. It would stop nearly every restore after a real disaster, and still pass a loss of the last minutes.

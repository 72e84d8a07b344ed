# Old folders that were copied over the present ones were served

> Area: recovery. Status: current. Result: The data folder's `log-reach` already holds its own inode and birth time, and is a new file each time that it is written: once a start has caught up, at each checkpoint, and at a clean stop.

**Found by** a tester's script on real processes (`0.4/tools4-2`, `0.4/fix7-1`).

**How it showed.** Each voter's folder was copied, and 20 more writes were made. The copies were put back with `cp -a COPY/. FOLDER`, and the machines rebooted. The cluster served without those writes, and used their revisions again.

**Cause.** A copy was known by the inode of `log/birthmark`. `cp` onto an existing file keeps that inode, and `rsync` leaves an unchanged file alone.

**Fix.** The data folder's `log-reach` already holds its own inode and birth time, and is a new file each time that it is written: once a start has caught up, at each checkpoint, and at a clean stop. An old note that is copied back therefore lies in a file that it does not name. Such a log counts as a copy that may be old. It keeps its incarnation, since no original can be running. The note is not written again until the log has caught up, so a second start finds the same.

A first version let a data folder pass that had only been moved away from its `--wal-dir`, and told it by the folder's own inode. But that log may have been overwritten too, and writes were lost again (`0.4/fix7-1`). The exception is gone.

**Weighed.** The change time of `log/birthmark` shows every `cp`. But `chown -R` and `chmod -R` change it too, and Kubernetes does that at a mount, so a sound cluster would wait after a power cut.

**Cost.** With `--wal-dir`, a majority whose data folders alone were copied now waits for `vouch --accept-loss`, though its logs are current.

**Left,** and taken up in [a later entry](copies-that-passed-for-originals.md): a copy of a running node that then crashes before its next checkpoint has the present note.

**Tests.** `voters_whose_files_were_overwritten_by_old_copies_wait_after_a_reboot` and `a_new_copy_of_the_data_folder_beside_an_overwritten_log_waits_too` fail without the fix.

**Tests that changed.** Three helpers played a block snapshot by copying in place, which is no longer silent. They now also put the note's own file back, as a snapshot does, and so do the three that play a clone. The recorded clusters' notes are made to pass for originals, as their stamps were.

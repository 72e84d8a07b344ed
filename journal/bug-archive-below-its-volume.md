# An uploader began a new archive on the disk below its volume

The rest of `0.4/backup-7`, from the check of backup and restore on 0.4.0. A running uploader already noticed an archive that vanished. One that started while the volume was unmounted made the folder again, reported success and silenced the alert.

Nothing outside the volume records that an archive was there. But a bare mount point is nearly always an empty folder on its parent's device. An uploader now begins no archive in or under such a folder until `log/` has been made there. That word lies on the volume, so unlike a flag it cannot be left in a service's command. `an_archive_is_begun_in_what_may_be_a_bare_mount_point_only_when_asked` shows it.

The cost is one `mkdir` for an archive in a folder that was made for it, or in an empty bind mount of the same device. The find's script has such a mount, so its copy makes `log/` first.

The check of a running uploader also had a race, which failed its test about once in 50 runs: a volume that went away during a put got a full backup, or all later segments, on the disk below. It now checks after each segment and before each full backup, for one more small read. `an_archive_that_vanishes_during_a_put_is_not_begun_again` shows that.

A mount point with stray files, or a bare one that is mounted into a container, still passes. Asking for `log/` always would cover those. It was rejected, since it stops every script that names a new folder, such as the one that must follow a restore.

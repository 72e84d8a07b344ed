# An uploader began a new archive on the disk below its volume

> Area: backup. Status: current. Result: No archive is begun unasked where the cluster remembers one.

The rest of `0.4/backup-7`, from the check of backup and restore on 0.4.0. A running uploader already noticed an archive that vanished. One that started while the volume was unmounted made the folder again, reported success and silenced the alert.

Nothing outside the volume records that an archive was there. But a bare mount point is nearly always an empty folder on its parent's device. An uploader now begins no archive in or under such a folder until `log/` has been made there. That word lies on the volume, so unlike a flag it cannot be left in a service's command. `an_archive_is_begun_in_what_may_be_a_bare_mount_point_only_when_asked` shows it.

The cost is one `mkdir` for an archive in a folder that was made for it, or in an empty bind mount of the same device. The find's script has such a mount, so its copy makes `log/` first.

The check of a running uploader also had a race, which failed its test about once in 50 runs: a volume that went away during a put got a full backup, or all later segments, on the disk below. It now checks after each segment and before each full backup, for one more small read. `an_archive_that_vanishes_during_a_put_is_not_begun_again` shows that.

A mount point with stray files, or a bare one that is mounted into a container, still passed. Asking for `log/` always was rejected, since it stops every script that names a new folder, such as the one that must follow a restore.

So the cluster now remembers. An uploader tells each node a hash of its folder's path, and the node saves the last 16. Before it makes a missing `log/`, an uploader asks its endpoints, and refuses a path that one of them knows. With `--follow` it waits for the first answer, since after a power cut it may start before any node. `an_archive_is_not_begun_where_the_cluster_remembers_one` shows both.

That costs one `mkdir` for an archive that is begun again on purpose at the same path, and a timeout at the first start if an endpoint is silent. A path is remembered from its first use with nodes of this version.

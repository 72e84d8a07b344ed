# Backup, restore, import and takeover: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [The backup after a takeover](../backup-after-a-takeover.md) | The uploader follows the successor into the same archive | current |
| [An independent check of pruning, and of the targets for sites](../check-of-sites.md) | Checks pruning, takeovers and the targets for sites on real processes | current |
| [Which wrong clocks an archive survives](../clocks-of-an-archive.md) | Only clocks that are all wrong together can misplace a write | current |
| [Continuous backup](../continuous-backup.md) | An uploader copies the log to an archive, from which any second can be restored | current |
| [The way back to etcd](../export-to-etcd.md) | A read-only mode stops the lease clock, and the command sorts a backup and a watch into a bbolt file | current |
| [Import and restore](../import-and-restore.md) | Every member builds its folder alone, from the file and an epoch | current |
| [Moving in from a running etcd](../live-move-from-etcd.md) | A client command copies etcd's changes into a read-only cluster, and etcd's own CORRUPT alarm freezes it for the cut-over | current |
| [Uploaders under simulated faults](../simulated-uploaders.md) | The simulator runs the uploaders' election, position and pruning | current |
| [Takeover](../takeover.md) | One command makes a new cluster from the survivors, with their history | current |

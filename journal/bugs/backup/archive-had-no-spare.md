# One damaged full backup could leave nothing to restore

> Area: backup. Status: current. Result: Pruning keeps a spare full backup.

`0.4/J6`, found by [the simulated uploaders](../../simulated-uploaders.md): in 4 seeds of 1,500 a full backup rotted just as the earlier ones were deleted. Any later damage did the same, to the start of the kept period or, with a short `--keep`, to all of it.

Pruning left one full backup before the period, and no order of reading and deleting protects a sole copy. It now leaves two, both read back, and the log between them. A restore already went around a damaged one.

The cost is one more full backup and one more `--full-interval` of log, also in a full archive, and one more download for each pruning. Damage to both, or to a segment, is still found only by `backup verify`.

`any_one_full_backup_of_a_pruned_archive_may_rot` shows it. The simulator now excuses a loss only if both have rotted. Three tests of pruning as processes begin with three full backups and not two, so that they still reach a deletion.

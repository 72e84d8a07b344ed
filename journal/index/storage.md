# Storage and starting: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Apply in a mass expiry](../apply.md) | Cuts the apply thread's CPU time while a dead fleet's leases expire | current |
| [A check of shrinking in place, and of snapshots on old runs](../check-room-without-a-copy.md) | Checks two paths that touch a node's only copy of its values | current |
| [Checkpoints: a base and a delta](../checkpoints.md) | Format 1's checkpoints; replaced by keys first, values later | superseded |
| [Keys first, values later](../cold-start.md) | A node serves from an index of its keys, and loads the values afterwards | current |
| [A default quota that fits](../default-quota.md) | The default quota follows the node's memory | current |
| [One budget for the disk](../disk-budget.md) | All I/O shares three quarters of the disk's measured speed, by priority | current |
| [Large runs are left to die](../fewer-merges.md) | A byte of pods is written 4.3 times instead of 7.6, which misses the target of 2.5 | current |
| [Full disks and large deletions](../full-disks.md) | Deleting and compacting frees a full disk without taking the cluster down | current |
| [What a node spends on keeping its copy](../keeping-a-copy.md) | Cuts what every node spends on applying a fleet of 400,000 | current |
| [The tree of live keys](../key-tree.md) | A copy-on-write tree, with snapshots in constant time | current |
| [The log: one frame per sync](../log.md) | Each sync writes one checksummed frame, so a torn tail is told from damage | current |
| [The finer rules of a node and its files in 0.5.0](../node-and-storage-rules-of-0.5.0.md) | The rarer cases of identity, checkpoints, full disks and recovery, as released | current |
| [Deciding in order, and changing the tree on several threads](../parallel-apply.md) | One thread decides the commands, and several change the key tree | current |
| [Where a power cut's seconds went](../power-cut.md) | Loading values gives way to the fleet that is starting | current |
| [A bound on replay](../replay-bound.md) | Checkpoints and write credit keep replay within a limit | current |
| [Freeing a full disk without a second copy (storage-5, operator-41)](../room-without-a-copy.md) | A run of values can shrink inside its own file | current |
| [From exec to the first answer](../starting.md) | A start reads only the part of the log that it needs | current |

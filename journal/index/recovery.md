# Identity, old disks and repair: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A bare majority never passes the survey by time (K1, K6)](../bare-majority.md) | After a reboot, a bare majority waits for another voter or for the operator | current |
| [Who a node is](../identity.md) | A Raft id names a log, so a member with a new disk is a new voter | current |
| [Recovery's loose ends](../last-copies.md) | Each suspicion about recovery became a test | current |
| [Letting a node with an old or empty disk back in](../old-disks.md) | Every start surveys the other voters. Its timed pass was later removed | current |
| [Repairing logs and checkpoints](../repair.md) | Gaps in a log are fetched from peers, and nothing is erased before its replacement is durable | current |

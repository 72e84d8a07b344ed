# One of two voters is wiped, and both wait (members-15, K22)

> Area: recovery. Status: current. Result: They still wait, since the repair that was tried lost writes.

**Found by** a review of the known limits (K22), and a test of membership on real processes (members-15). **It is not fixed.**

**How it shows.** One of two voters restarts with an empty folder. Nothing commits, although the other has every write. 0.1.0 recovered.

**Cause.** The new log gets its vote only from a committed entry, which needs the vote of the log that it replaces.

**Why the survivor cannot always go on alone.** Call the voters a and b. Suppose that a goes on once b's URL leads to an empty node, and b likewise. Now cut the two apart, and start an empty twin of each on the other's side, as an orchestrator does for a pod that it cannot reach. Each sees exactly what it would after the other's wipe, so both go on, and there are two histories. P9 promises that twins cost only availability. 0.1.0 had that fault. No wait helps, since a cut can last as long.

So at most one of the two may have the right to go on alone, chosen beforehand, and a wipe of that one still stops the cluster.

**Why not even that one may.** Give a the right. Now b's volume is only mounted late, so a sees an empty node, goes on alone, and acknowledges a write. Then b's volume is mounted, and a's folder is copied back from the day before. Each now holds exactly what it would if a had merely been copied back, a case in which b has every write and the two go on. So the write is lost in silence, with every node up, by a late mount and one old copy. P9 says that those cost only availability, on any number of nodes. To keep that promise, a copy of one of two would always have to wait, even a current one on a new disk. That trades one stall for another, and a silent rollback of a would still lose the write. Going on alone is safe only if b's disk is gone for good, which only the operator knows.

**K22's other cases.**

| Case | |
|---|---|
| One of two has a damaged frame or a lost tail; a majority each lack an uncommitted entry | They wait. [A repair lost writes, and was undone](../storage/damage-without-a-majority.md) |
| Every index is damaged, and the logs are trimmed | No whole state is left to go on from, and [none can be pieced together](../../repair.md#checkpoints-that-are-all-damaged) |
| A disk is lost while 0.1.0 still runs | 0.1.0 knows a voter only by its member id, so it would count the empty log as the old one. The rest commit meanwhile, and the node rejoins once they are upgraded |

**The way out** of a wipe loses nothing, since with two voters every committed write is on both: stop the survivor, run `tidewater backup --from-data-dir`, and restore that. The empty node's log and `tidewater status` say so. Three voters recover by themselves.

# One of two voters is wiped, and both wait (members-15, K22)

**Found by** a review of the known limits (K22), and a test of membership on real processes (members-15). **It is not fixed.**

**How it shows.** One of two voters restarts with an empty folder. Nothing commits, although the other has every write. 0.1.0 recovered.

**Cause.** The new log gets its vote only from a committed entry, which needs the vote of the log that it replaces.

**Why the survivor cannot always go on alone.** Call the voters a and b. Suppose that a goes on once b's URL leads to an empty node, and b likewise. Now cut the two apart, and start an empty twin of each on the other's side, as an orchestrator does for a pod that it cannot reach. Each sees exactly what it would after the other's wipe, so both go on, and there are two histories. C32 promises that twins cost only availability. 0.1.0 had that fault. No wait helps, since a cut can last as long.

So at most one of the two may have the right to go on alone, chosen beforehand, and a wipe of that one still stops the cluster. That half was not built. It needs a change of members that commits without a majority, which the argument for all other changes excludes, and an operator could not rely on it.

**The way out** loses nothing, since with two voters every committed write is on both: stop the survivor, run `tidewater backup --from-data-dir`, and restore that. The empty node's log and `tidewater status` say so. Three voters recover by themselves.

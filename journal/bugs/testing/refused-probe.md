# The simulator demanded an answer to a write that had been refused (seeds-3)

> Area: testing. Status: current. Result: No write was slow. The scenario of gray failures now has queues of the real size, and the same bounds.

**Found by** `tidewater-sim --scenario gray-failures --seed 918130012`: "a longer path stopped writes for over 9 heartbeats".

**Cause.** The simulator shrinks each node's queue of uncommitted batches from 32 MiB to a few kilobytes, so as to reach its limit. With round trips of 150 ms, a burst of 37 batches filled the writer's queue at 35.066 s.
The check's one write came at 35.303 s and was refused at once, as it should be. The trace shows that by the numbers: batch 304 is of the burst, and batch 305 was proposed at 35.589 s. The cluster committed throughout.

**Change.** That scenario already had windows of the real size, for the same reason. Now its queues have too. The bounds and the faults are the same, and every other scenario keeps the small queues. A trace now shows refusals.

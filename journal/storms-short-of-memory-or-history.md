# Storms with memory or history short

> Area: overload. Status: current. Result: The storm model limits memory and history too, and found no bug.

The storm model limited links and cores. It now limits memory and history too, to see whether a fleet that keeps trying still starts. It found no bug.

- **Memory.** Each node has the shipping budget, of 1 MiB and not 256. A step's lists hold their bytes until they have left, and are refused with a hint if there is no room.
- **History.** A watch from over 5 s back is told "compacted", and its client lists again. That is the least that retention by count keeps.

| Storm | All ready with memory short | Refusals | With history short | Lists repeated |
|---|---|---|---|---|
| Blip | 34 s | 2,344 | 34 s | 0 |
| Burst on a full link | 20 s | 7,305 | 19 s | 8 |
| The same, one connection | 23 s | 312 | 23 s | 0 |
| Burst on full cores | 7 s | 19 | 7 s | 0 |
| A narrow link that drops packets | 48 s | 6 | 47 s | 4 |
| A client's only node restarts | 28 s | 12,906 | 35 s | 1,101 |

No session was lost. The model charges nothing for calls or events, and compacts no watch that is running.

**Tests.** `crates/storm/tests/shortages.rs`. On a real node, with 200 instances: `TestFleetStartsWhileUnreadListsFillTheBudget` and `TestFleetStartsWhileEveryTickIsCompacted`.

# A dead node's sessions filled the window of an idle one

> Area: overload. Status: current. Result: A session that resumes frees its slot after one tick. At a twentieth of the size, a failover's ready p99 is 0.5 s, from 1.0.

**Found by** the drill's `failover` of 40,000. Its ready p99 was 1.2 to 2.8 s, against 0.3 to 0.7 s with 0.5.0.

**Cause.** Three nodes of one core and 2,000 instances give each shard about as many starts and moved sessions as that run. Their metrics were read six times a second.
Writes resumed in 0.03 s, the window never shrank, and nobody was asked to move. But the dead node's sessions took the first slots, each for its calls and 100 ms of quiet.
The window took 0.7 s to grow from 32 to 130, while 150 clients waited at a shard that was under half busy. [One window](../../one-window.md) had ended the places that an idle shard lent, 32 in each tick.

At full size it probably grew slower still, since one link queue of 3 ms cuts its steady gain to a sixteenth for 2 s. That was not observed.

| One run each, with the same drill | Ready p99 | The grant's p99 |
|---|---|---|
| 0.5.0 | 0.74 s | 0.55 s |
| With one window | 1.02 s | 0.55 s |
| **And a resumed session's slot free after one tick,** with other changes to admission | 0.51 s | 0.28 s |

An earlier pair of runs, whose generator was nearly full, had the first two the other way round. So this size shows the line, but not the size of the regression.

**Tried.** A gain in proportion to the room lost sessions behind starved replicas, in the storm model.

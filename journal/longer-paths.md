# Distance and jitter are not overload

> Area: overload. Status: rejected. Result: Discounting a level delay was removed, since a full queue that drops packets is level too.

The discount that this entry chose [was removed](bugs/overload/full-link-lost-sessions.md), since a full queue that drops packets is level too.

## The problem

All that a ping took beyond its path's quickest counted as the node's own queue, for up to two minutes. With paths 25 ms longer, a blip
of 1,500 took 23 s, and events 2.7 s. Nothing checked that holding back shortened the delay.

## The options

| Option | Verdict |
|---|---|
| A shorter memory for the baseline | Not built. A real queue would become the baseline, and the next would stand on top of it |
| Stop all starts, and see whether the delay drains | Not built. Starts under way go on sending for seconds |
| Discount any delay that is level, and take that back if it then rises | In the storm model, a slow node's ready p99 went from 1.1 to 3.7 s, and two nodes cut off cost sessions. A controller that works keeps its delay level too |
| That, only with few starts and punctual timers | Still fired on crowded hosts: one session lost, and 7 handshakes passed over |
| **That, only with few starts on a shard under a quarter busy** | Kept. Every scenario and ablation passes |

A place in the window must still wait for the whole delay before it counts as quiet, or a queue that is wrongly discounted would free places
faster as it grew. Accepting readings 60 ms apart as level raised a narrow link's renewal p99 to 2.0 and 1.8 s in two seeds of eight. At 40 ms the eight
have 0.7 to 1.4 s, against 0.7 to 1.5 s before.

## Numbers

Three voters, 30 to 45 ms apart, and a blip of 1,500 over 10 s. Single runs on four cores of a busy machine, mostly two at a time.

| Round trips | Ready p99 | Event p99 |
|---|---|---|
| Always 25 ms longer | 0.80 s | 0.24 s |
| 25 ms longer from 1 s before the blip | 0.85 s | 0.23 s |
| 100 ms shorter from then | 0.49 s | 0.19 s |
| Jitter of 10; 20 ms each way | 0.82; 1.0 s | 0.22; 0.26 s, against 0.59; 2.6 s before |
| 300 ms from 1 s before the blip | 6.8 s | 1.8 s |
| Always 300 ms | 11.3; 12.8 s | 5.3; 6.5 s |
| **40 ms longer from 3 s into the blip** | **5.2; 7.0 s** | 1.6; 1.3 s |

At 300 ms the metrics of the second run showed no line and the usual hold, so nothing was throttled. Why it was slower than after a step is not known.
In the last row the shards were 40 to 70% busy on shared cores, and the discount came 2 to 5 s after the step.

The fault tests had made a full link out of a constant delay, which is now a path. Their delay now climbs from 120 to 230 ms and falls back, every 0.7 s.

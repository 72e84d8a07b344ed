# Replicas in the storm model

> Area: testing. Status: current. Result: A coarse model shows the collapse at 400,000 on one machine.

K26 was seen once, on several hundred cores ([tenfold.md](tenfold.md)), and no cheap test showed it. `crates/storm/src/replicas` now does, in about 20 s of one core. No policy was changed.

**In the model the collapse is fed by repeated renewals, more than by shedding.** [repeated-renewals.md](repeated-renewals.md) confirms that on real processes, and has the fix.

## Why a second model

The first follows each of a start's 27 round trips and each event. I judged that too slow for ten times the fleet over 95 s, and did not try it. The second takes steps of 10 ms, and keeps each instance, write and renewal.
It runs the shipped `Scheduler`, `Credit`, `FairQueue`, `Slack`, `Rebalancer` and `LagMonitor`. Three rules live inside the consensus core and are restated: the 3 s after which a node stops serving, the quarter of replicas that may count as slow, and the pace of expiry, which is only roughly the lease clock's.

## Costs

| Cost | Value | From |
|---|---|---|
| Apply: a start; put; renewal; expiry | 37.5; 5.1; 1.1; 13 µs | The apply benchmark's 17; 2.3; 0.5; 5.9 µs, times 2.2. The test machines were about twice as slow. The other 1.1 is **fitted** |
| A start on the shards | 7.6 ms | 440 starts a second for each core, times 2, times 1.66 for the tunnel's CPU |
| A running client | 0.56 ms a second | 6.8 cores for 40,000, likewise |
| Resuming a moved client's watches | Half a start | **A guess** |
| Apply's wait for a core | 0.2 of its running time at a utilization of 0.65 | It ran for 0.74 and waited for 0.15. That it grows with the cube is **a guess** |
| Time lost to the host | Mean 0.11 | What those two leave of a full thread. Its distribution, and the replicas' spread of ±15%, are **guesses** |

## Against the real runs

Seeds 1 and 2. The model is deterministic, so the machine's load does not bear on it.

| | Real: ready p99; leadership lag | Model: ready p99; expiry late |
|---|---|---|
| 100,000 | 0.7 s; 0.4 s | 0.5, 0.1 s; 0 |
| 200,000, failover | 2.5 s; 6.4 s | 3.4, 3.6 s; 3.5, 4.3 s |
| 400,000 | 20 s; 39 s | Seed 2: 17 s; 63 s. **Seed 1 collapses:** 6% never ready |
| 400,000, failover | 66 s; 13% never ready; no leaders | 76, 74 s; 18%, 13% never ready; unfinished |
| Replicas that sent all clients away in it | Over 600 times | 2,651; 2,904 |
| Most clients on one replica | 19,000 | 40,000; 48,000. The model has no limit on descriptors |
| Renewals that timed out | 1.4 million | 0.3 million |
| 400,000, every replica at 0.7 of its speed | Not run | 51%, 50% never ready |

The model was fitted to these same runs, so the agreement is no independent test. It does **not** show the 99,183 unacknowledged puts: its voters keep up, so equal shares of credit are enough for them. [The player](player.md) shows such puts.

## What it took to collapse

Each row adds to the last. 400,000 with the failover, seed 1.

| Model | Ready p99 | Never ready |
|---|---|---|
| Twice the benchmark's costs, steady speeds | 11 s | 0 |
| Time lost to the host varies | 10 s | 0 |
| Apply 1.2 times dearer, as measured at 100,000 | 23 s | 0 |
| The tunnel's CPU grows with the clients, and contention with the cube | 26 s | 0 |
| **A client repeats renewals until none is unanswered,** as the drill's does | 78 s | 26% |
| Apply 1.1 times dearer in place of 1.2 (kept) | 76 s | 18% |

My wrong guess was that moves would do it if CPU were short enough. Admission kept apply's lag down, and there were under 20 evictions. I had let a client stop repeating at its first answer.
The drill's sends a renewal every 500 ms for as long as any is unanswered. Once a node lags by over 500 ms, one always is. Renewals then come 5.3 times as often, every node applies each, and they take 0.9 of apply at 400,000. Admission cannot hold them back.

| Never ready, seeds 1 and 2 | Failover | Every replica slow |
|---|---|---|
| As shipped | 70,884; 50,524 | 205,663; 200,391 |
| No replica sends clients away | 78,439; 42,672 | 211,806; 197,332 |
| Clients neither repeat a renewal nor move when it is late | 0; 0, with a p99 of 18 and 17 s | 0; 0, with 46 and 49 s |

So a fix should also keep a repeated renewal out of the log while the first is on its way. A fleet whose clients stop repeating at the first answer may be much further from the cliff than the drill's.

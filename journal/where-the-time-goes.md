# Where a restart's time goes

> Area: performance. Status: current. Result: On one machine, the blip ends when its last instance arrives.

The main job is the restart of 40,000 instances against five voters that hold 2 GB. **It ends when the last instance arrives, so it is at its limit. A burst, which shows what the nodes can do, takes 7.7 times its limit.** Nothing was made faster for this entry.

## Method

No cluster of machines was at hand, so this is the full fleet and data on **one machine** of 32 virtual AMD EPYC cores, over loopback. Each node has 3 cores, and the drill the other 17. So no link limits anything, and a send includes the receiver's TCP. The disk is virtual, and syncs 4 KiB in 0.09 ms, which flatters commits.

The build is the release build of `646830ef`. Each column is one run on a machine that did nothing else, and passed all 15 checks.

```sh
scripts/bench-time.py target/release/tidewater burst --instances 40000 --warm-up 12 --give-up 60 --seed 7
```

The instances time their own steps. `perf` samples every core 99 times a second, and the kernel's stack says what it was doing. A thread's waits come from the scheduler's counts, and from 20 looks a second at where it is blocked. Two bursts without any of that took 8.6 and 9.8 s, so its cost is below the noise.

**The limit.** A blip cannot end before its last instance is due, at 30 s. For a burst, `scripts/socket-floor.c 160000` moves the same 27 exchanges and 160 KB of lists for each instance, on the same cores, with no store behind them. It took 1.05, 1.14 and 1.24 s. It leaves out commits, renewals and 8.5 million events, so no real server reaches it.

## The table

Times count from when the first instance is due. A step's cell gives when half, 90% and all of the instances had finished it.

| | `blip`: due over 30 s | `power-cut`: the nodes restart too, cold and with TLS | `burst`: due within 1 s |
|---|---|---|---|
| **All ready** | **30.01 s** | **30.03 s** | **8.79 s** |
| **The limit** | **30.00 s** | **30.00 s** | **1.14 s** |
| **Half; 90%; last, in s** | | | |
| Connect | 15.00; 27.00; 30.00 | 15.00; 27.00; 30.00 | 0.50; 0.90; 1.00 |
| Be admitted, and get a lease | 15.00; 27.00; 30.00 | 15.01; 27.00; 30.00 | 3.43; 5.79; 8.71 |
| 3 puts | 15.01; 27.01; 30.01 | 15.01; 27.01; 30.03 | 3.48; 5.84; 8.74 |
| 20 lists | 15.01; 27.01; 30.01 | 15.02; 27.01; 30.03 | 3.49; 5.86; 8.74 |
| 20 watches | 15.01; 27.01; 30.01 | 15.02; 27.02; 30.03 | 3.64; 5.99; 8.78 |
| Campaign | 15.01; 27.01; 30.01 | 15.02; 27.02; 30.03 | 3.65; 6.00; 8.79 |
| The tail, from 90% to the last | 3.00 s, all of it arrivals | 3.01 s, the same | 2.79 s |
| **p50; p99, in ms, and the share of the instances' time until the 90%** | | | |
| The generator's lateness | 0.8; 1.9, 7% | 0.7; 1.8, 1% | 0.9; 67, 0% |
| Connect | 0.1; 0.4, 1% | 1.3; 1,181, 42% | 0.2; 29, 0% |
| Be admitted, and get a lease | 1.9; 6.9, 15% | 3.2; 561, 33% | 2,927; 6,964, 93% |
| 3 puts | 5.1; 13, 40% | 9.0; 44, 11% | 45; 115, 1% |
| 20 lists | 0.9; 3.6, 7% | 1.4; 107, 4% | 16; 70, 1% |
| 20 watches | 2.1; 6.4, 16% | 3.8; 75, 7% | 125; 312, 4% |
| Campaign | 1.8; 5.6, 14% | 2.9; 14, 4% | 14; 39, 0% |
| The whole start | 13; 29 | 23; 1,655 | 3,146; 7,406 |
| A background put | 1.9; 6.8 | 3.4; 3,506, with the outage | 10; 56 |
| **The nodes' 15 cores, until the 90%** | | | |
| Computing | 22% | 30% | 48% |
| Sending | 18% | 19% | 26% |
| Receiving, accepting and closing | 1% | 1% | 4% |
| Files | 3% | 3% | 5% |
| Other kernel work, with page faults | 7% | 9% | 14% |
| Idle or stolen | 49% | 37% | 4% |
| **The nodes' threads, until the 90%** | | | |
| Cores for clients; consensus; apply; checkpoints | 4.8; 2.4; 0.2; 0.4 | 6.1; 2.4; 0.3; 0.1 | 9.7; 2.5; 0.9; 0.7 |
| Client threads: running; waiting for a core; for the network; for another thread | 32; 9; 58; 0% | 43; 17; 39; 1% | 65; 31; 1; 2% |
| Consensus threads: running; waiting for a core; for the network; for the disk | 16; 5; 73; 6% | 17; 9; 66; 8% | 17; 15; 60; 8% |
| The drill's 17 cores were idle | 75% | 63% | 37% |
| **Why the last were last** | They were due last. The slowest 1% are spread over all nodes, and the first second, when the dead fleet's connections are reset, has the worst p99: 102 ms | They were due last. The slowest 1% were due at once, and waited for the nodes, which served after 1.55 s | Their node had more work. The leader has a fifth of the clients, but 54% of the last tenth, and all of the slowest 1% |
| Steal | 0.4% | 2.8% | 0.3% |

## Past the target size

| Run | Result | What limits it |
|---|---|---|
| `blip` of 95,000 | Ready in 30.2 s, with a p99 of 573 ms. The nodes' cores are 86% busy | The slowest 1% are all on the leader, around the expiry of the dead fleet. Five nodes with 20,000 descriptors each take few more |
| `burst` of 80,000 | Ready in 22.4 s: 2.5 times as long for twice the fleet. Put p99 is 1.8 s, and no session is lost | The nodes' cores, which are 97% busy. A generator also filled its core, and steal was 3% |
| 40,000 over 30 s, on **one core for each node** | **Fails.** 34,525 of the first fleet were ready after 75 s. No session was lost | Not profiled, since the workload never began. A running fleet of 40,000 took [5.1 cores](../docs/performance.md#on-one-machine) on 0.4.0, so five probably leave nothing for starts. The drill had 15 cores, and a compiler ran on 12 others |

A fleet of 400,000 needs separate machines, and [last failed](tenfold.md).

## What stands in the way

1. **In a burst the nodes are busy, so each needs less to do.** They spend 2.4 ms on an instance until the 90%, where the bare program has 0.43 ms at most. Two thirds of that is on client threads. The queue is at admission, where it should be. The disk and locks hardly count.
2. **The tail is the leader's.** It is a third of the burst. Giving the leader fewer of the new connections, or sending its waiting ones elsewhere, is the first thing to try. It could save about 2 s: at the pace of the first 90%, all would be ready at 6.7 s.
3. **Consensus takes 2.4 cores at any load,** which is 29% of the nodes' CPU in a blip. It hardly grows in a burst, so the cost is probably in rounds and not in writes.
4. **Sending alone takes 1.6 s of all 15 cores** until the 90%, which is more than the whole limit. Twice the limit probably takes fewer socket writes: later events, or [the quick start](../docs/drill.md#the-fleet).

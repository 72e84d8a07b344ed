# Many small machines on one large one

> Area: performance. Status: current. Result: One machine shows the burst and the silent voters that only separate machines had shown.

On loopback a blip has a ready p99 of 38 ms. With 40,000 real clients on separate machines it takes seconds, and a burst feeds its own overload.
Such a run needs 25 machines, which is too dear for designing a controller. `scripts/bench-saturation.py` is a scale model of it.

## What had to be short

| Short on separate machines | In the model | Not used, because |
|---|---|---|
| A round trip of 2 to 3 ms, and a tunnel that queues by packets | One small router between tun devices. A machine's two directions share a queue | The kernel had no netem. A token bucket on ifb, as in the first prototype, gives no delay and no loss |
| CPU, much of it withheld | A quota of the control group, in periods of 10 ms | Stopping a process in turns also stops it while it has nothing to do |
| Disks of 125 MiB/s and 3,000 operations | The same caps, on a loop device for each voter | A capped sync on a shared file system holds up everyone's |

An instance costs the same at any scale: it lists services of 50, and hears the same config writes. So the fleet, the data, the links and the CPU are divided by 20, and times are kept.
Packets between nodes do not get fewer with the fleet, so each costs a twentieth of a client's. The disk is not divided, since a sync writes a whole block however little it holds.

## Tuning the one free number

A voter's share of a core was fitted to the blip, the burst and the slow voter together. Single runs.

| Voters; the slow one | Result |
|---|---|
| 0.16; 0.10 from the start | The burst matched. But the slow voter had the *shortest* line: it finished too few handshakes to collect clients |
| 0.18; 0.10 from 8 s on | The module's blip matched. With etcd's client the median was 4.4 s, against 0.9 to 2.4 |
| 0.21; 0.12 | The blip with etcd's client matched, and the slow voter ended a burst with the longest line. In a burst of etcd's client it started almost nobody |
| **0.21; 0.14** | Kept |

**So a slow voter keeps a line because it slows down after clients have chosen it,** in this model at least. I had expected a voter that is always slow to show it.

## Beside separate machines

`25792395` without link-time optimization, on 4 cores. The clients are its own, in the first `gofleet` that has `-lifetime`. The machine was very busy, and its host withheld 0 to 45% of the CPU.
A second of CPU buys less then, so the voters' cases vary: `blip:etcd` had medians of 1.4 and 2.8 s. **Run two builds alternately, and do not compare with this page.**

| | 40,000 on separate machines | The model; runs with a slow voter of 0.12 or 0.14 |
|---|---|---|
| Blip, module: ready p50; p99 | 0.27 to 0.54; 3.6 to 12 s | 0.75; 6.8 s |
| Blip, etcd's client | 0.9 to 2.4; 2.7 to 13 s | 1.4; 11 s. In a second run 2.8 s, and 6% were not ready after 45 s |
| A put's median; a ping between voters | 47 to 118; 15 to 35 ms | 71 to 107; 15 to 25 ms |
| Burst, module: connections open for each client | 2.1 | 2.0; 1.8; 2.4 |
| Started after 15 s | 7% | 19; 22; 41% |
| The slowest voter's line at 45 s; the others' | 28% of the fleet; none | 10; 5; 1.4%, and at most 4; 0.9; 1.6%. With etcd's client 20; 21; 17%, and almost none |
| Two voters silent, module: half were up after | 35 s | About 44; 50; 17 s |
| When they return | 9,263 waited, on 8 cores | 4,450 to 4,919 connections waited, for 2,000 clients; 867 to 1,479 doubts |

So the model has the same failures. Its burst is milder, and the return of silent voters harsher. In several of these runs the voters also held an election, which was not traced.
It has one shard on a node where a real voter has several, and its voters spend most of their share on a fleet that merely runs. Its targets in seconds are the real ones, and may be out of reach at this scale.

## Baseline

One run each, with seed 1. The rows of the drill, but for `recovery`, were taken before the samples were kept on time. The drill is the mended one. † marks a run in which the benchmark said that the generator or the wire may have been the limit.

| Case | Goodput, a second | Not ready | Lost | Dials for each | Steal | Target |
|---|---|---|---|---|---|---|
| `load-x1:drill` | 85 | 0 | 0 | 1.6 | 17% | |
| `load-x2:drill`† | 36 | 2,038 | 0 | 5.8 | 31% | Goodput of 68 |
| `load-x4:drill`† | 9 | 7,500 | 39 | 5.8 | 31% | The same |
| `load-x10:drill`† | 4 | 19,950 | 353 | 12.7 | 36% | The same |
| `weak-three:drill` | 65 | 0 | 0 | 2.3 | 30% | None lost |
| `weak-three:etcd` | 37 | 20 | 170 | 4.3 | 4% | Under 24 |
| `weak-three:options`† | 44 | 0 | 25 | 4.2 | 23% | None |
| `weak-three:module` | 58 | 0 | 0 | 3.6 | 14% | None |
| `weak-all:drill`† | 111 | 11 | 1,812 | 11.9 | 45% | None |
| `weak-all:etcd` | 56 | 0 | 1,084 | 5.9 | 7% | Under 24 |
| `weak-all:module`† | 58 | 0 | 754 | 24.2 | 17% | None |
| `crowd:etcd`† | 32 | 280 | 1 | 3.0 | 23% | |
| `crowd:options`† | 25 | 667 | 12 | 3.0 | 24% | None, and goodput of 32 |
| `crowd:module` | 31 | 349 | 55 | 10.6 | 12% | The same |
| `single-cores:drill` | 23 | 2,322 | 0 | 5.5 | 36% | All ready, none lost |
| `blip:etcd` | 43 | 125 | 0 | 2.1 | 0% | The same, and a p99 of 0.5 s |
| `blip:module`† | 57 | 0 | 0 | 5.3 | 11% | 0.1 s |
| `burst:etcd`† | 39 | 354 | 0 | 2.2 | 8% | All ready in 25 s |
| `burst:module`† | 46 | 39 | 39 | 11.7 | 12% | In 15 s |
| `silent-two:module`† | 30 | 382 | 0 | 18.1 | 5% | A p99 of 1 s, and no doubts afterwards |
| `recovery:drill` | 31 | 698 | 320 | 10.5 | 2% | Full pace within 3 s. It never came |
| `recovery:etcd` | 24 | 0 | 7 | 3.1 | 13% | The same. It took 22 s |
| `recovery:module`† | 30 | 0 | 41 | 12.3 | 29% | The same. It took 16 s |

The other cases of the dial options, and `silent-two:etcd`, were not run. The first prototype lost more of etcd's clients with three weak links (400), and fewer with all weak (500).

## The search

Of seeds 1 to 8, seven settled within 0 to 16 s of their shortage's end. **Seed 6 did not:** 1,227 of the drill, with all links at 27% from 8 to 28 s. In the 12 s after the links healed, 16 instances started, and 22 s after it 221 were still not ready. It was recovering by then, so the overload outlived its cause but was not for good.
Seeds 1 and 3, which have silent replicas and slow links, settled, but etcd's client lost 166 and 194 sessions.

## What went wrong in the benchmark

- **A starved node took a second to give its metrics,** so the samples fell behind and the fleet ended under them. Each node now has a thread of its own, and the script shares the nodes' priority.
- **The threads' wait for a core called every run generator-bound.** Go has many threads that each wait a little. The test is now whether the cores were full, the starts late, or the wire late.
- **One good window counted as full pace,** in a run that took 20 s to settle. The pace must now last.

## The cases in 0.6.0

| Case | Nodes | What happens |
|---|---|---|
| `blip`, `burst`, `silent-two` | Five voters with mutual TLS, capped disks and a 2 ms path | A twentieth of 40,000 Go clients restart, on a twentieth of the CPU and links. One voter is slower |
| `single-cores` | Five voters | A tenth of 40,000 start, on a tenth of a core each |
| `load-x1` to `load-x10` | Eight replicas | Up to ten times the fleet that their links can start |
| `crowd` | The same | More Go clients than the links can carry |
| `weak-three`, `weak-all`, `recovery` | The same | Some or all links lose most of their speed, for good or for 20 s |
| `--search` | Either | Drawn from a seed: links, cores or losses go bad and heal. The fleet must then settle within 20 s |

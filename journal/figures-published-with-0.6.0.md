# The figures that were published with 0.6.0

> Area: performance. Status: current. Result: Beside 0.5.0, leaderships pass on four to seventeen times sooner after a fault, and `Attach` makes a blip five times as quick. The start through etcd's API costs what it did, and most targets for CPU are missed.

Every run behind [docs/performance.md](../docs/performance.md), but for those on separate machines. Each sitting had a fresh virtual machine of 32 AMD EPYC vCPUs. *Steal* is the share of CPU that its host withheld. 0.5.0 is `25792395`, and the baseline is `cf7f7e2`.
*Quick* builds had `CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, which is `--profile quick`. Builds that are compared ran alternately, and the newer build's drill drove both, through `--server`. Every check passed unless the text says otherwise.

## The drill

```sh
tidewater drill blip burst steady --server "OTHER serve" --instances 40000 --data-keys 100000 --give-up 15 --warm-up 5 --duration 8 --seed 7
tidewater drill raw --server "OTHER serve" --instances 100 --data-keys 1000 --duration 1.5 --clients 20 --seed 7
```

### The last code beside 0.5.0

Quick builds, in the order run. `089a1728` has the release's code. A fat build takes nine minutes, which the sitting did not have. Steal is in brackets, in percent. It differed too much between runs for the times to show a change.

| | 0.5.0 | `089a1728` | With `--start attach --patient` |
|---|---|---|---|
| `blip`: ready p99, ms | 504 [29]; 47.6 [3.7]; 41.2 [1.4] | 100 [17]; 38.7 [1.4]; 60.7 [5.6] | 7.5 [0.1]; 8.7 [0.8] |
| Cores | 11.0; 10.2; 10.2 | 11.2; 10.1; 10.5 | 5.24; 5.49 |
| Leadership lag, s | 0.29; 0.20; 0.23 | 0.24; 0.20; 0.21 | 0.20; 0.20 |
| Put p99, ms | 50; 8.6; 8.0 | 17; 7.5; 10 | 5.1; 6.3 |
| Event delivery p99, ms | 606; 244; 187 | 223; 190; 197 | 2,654, as asked for |
| Writes to an instance | 81; 102; 103 | 101; 103; 102 | 14.2; 14.3 |
| `burst`: all ready, s | 15.3 [16]; 9.5 [3.2]; 10.1 [0.3] | 12.1 [11]; 11.4 [11]; 9.3 [0.2] | 4.9 [0.2]; 5.8 [7.3] |
| The busiest generator, % | 89; 89; 84 | 92; 92; 90 | 75; 73 |
| `steady`: cores | 5.99 [10]; 4.84 [0.1]; 5.00 [1.2] | 4.86 [0.1]; 5.15 [0.1]; 5.15 [0.1] | |
| Event delivery p99, ms | 112; 56; 84 | 55; 56; 168 | |
| `raw`: hand-overs among 20 clients | 353; 392; 365 | 703; 687; 627 | |
| One client: puts | 843; 943; 809 | 958; 935; 890 | |
| Gets | 2,453; 2,849; 2,490 | 2,803; 2,930; 2,363 | |
| Locks | 427; 429; 433 | 469; 450; 423 | |
| `failover`: ready p99; lag | | 116 ms; 0.25 s [0.5] | |
| `blip` of 4,000: ready p99; cores | | 19 ms; 2.66 [0] | |

The medians of `blip`'s p99, `burst` and `steady` are worse than 0.5.0's, by 27, 13 and 3%, and the ranges overlap. At equal steal the blips took 38.7 against 41.2 ms, and the bursts 9.3 against 10.1 s.
In a burst through etcd's API the generator is nearly full too. `failover`'s p99 was 87 ms in 0.5.0's manual, on another machine, so it may be worse. Time ran out before a third run with `Attach`.

### Beside the baseline

Quick builds, with under 1% of steal. The baseline ran three times, and `57c55dec` once among them, with `--duration 1.5` and `raw` in the same command.

| | Baseline | `57c55dec` | With `--start attach --patient` |
|---|---|---|---|
| `blip`: ready p99, ms | 2,654; 2,687; 2,114 | 35.3 | 6.9 |
| Cores | 12.6; 12.5; 12.6 | 10.0 | 5.2 |
| Leadership lag, s | 0.42; 0.42; 0.34 | 0.20 | 0.19 |
| Put p99, ms | 313; 401; 237 | 6.9 | 4.7 |
| Event delivery p99, ms | 330; 291; 228 | 190 | 2,654, as asked for |
| Writes to an instance | 145; 151; 176 | 103 | 14 |
| `burst`: all ready, s | | 9.4 | 5.0 |
| `steady`: cores | | 5.6 | |
| `raw`: hand-overs among 20 clients, a second | | 680 | |

The baseline's first run lost one live session.

### On a host that withheld a sixth to a third

Quick builds of 0.5.0 and `54eb7f30`. The times say little. The small blip is `--instances 4000 --warm-up 2`.

| | 0.5.0 | `54eb7f30` |
|---|---|---|
| `blip` of 4,000: cores | 4.95; 4.73; 5.11 | 4.58; 4.61; 4.52 |
| Ready p99, ms | 160; 136; 251 | 136; 109; 104 |
| Steal, % | 22; 19; 25 | 18; 18; 16 |
| `failover`, with 30 to 35% of steal | Inconclusive three times | Inconclusive twice. Once a ready p99 of 3.6 s and a lag of 0.48 s |

In the inconclusive runs the first fleet was not up in time, and the drill reported that it was starved. No answer was wrong.

## A fault at the peak

`scripts/bench-fault.py FAULT --silence drop`, with release builds. Each release had its own Go module. 0.5.0 ran once for each fault.

| Client, fault | Build | Ready p99, ms | Lag, s | Steal, % |
|---|---|---|---|---|
| etcd's, `kill-leader` | 0.5.0 | 396 | 1.49 | 6 |
| | `9e1f69f9` | 104; 120; 150 | 0.25; 0.26; 0.30 | 1; 8; 1 |
| Module, `silent-leader` | 0.5.0 | 278 | 2.19 | 5 |
| | `9e1f69f9` | 245; 207; 258 | 0.55; 0.52; 0.54 | 9; 3; 6 |
| Module, `silent-two` | 0.5.0 | 221 | 3.21 | 6 |
| | `9e1f69f9` | **315; 307; 307** | 0.18; 0.19; 0.18 | 7; 9; 0 |
| Dial options, `silent-leader` | `9e1f69f9` | 292, and 2,575 at most | 0.94 | 0 |
| etcd's, `silent-leader` | `9e1f69f9` | 376, and 14,615 at most | 13.4 | 3 |

The last run failed: 746 instances gave their session up, and 35 led after another had begun. 0.4.0 lost 675. With two silent voters the module's ready p99 is 90 ms worse than in 0.5.0, which was not traced.

## Beside etcd and ZooKeeper

`gauge -clusters -only 'lock|hand-overs|200 c'`, with release builds and no steal. The manual has the rates. 0.5.0 ran by itself, three minutes earlier, with `-warm-up 1s` and 2% of steal.

| | 0.5.0, a second | `9e1f69f9` | CPU for each, µs: 0.5.0 | `9e1f69f9` | ZooKeeper | etcd |
|---|---|---|---|---|---|---|
| 200 clients: puts | 48,381 (46,409 to 51,085) | 43,667 (26,871 to 49,995) | 85 | 89 | 243 | 437 |
| Current gets | 58,946 (48,783 to 91,760) | 77,136 (61,009 to 98,462) | 63 | 55 | 116 | 170 |
| One client: locks | 493 (462 to 505) | 477 (452 to 500) | 2,884 | 2,807 | 6,863 | 7,086 |
| Hand-overs: `Mutex` | 333 (253 to 377) | 438 (403 to 458) | 4,939 | 2,888 | 3,425 | 10,129 |
| Go module | 495 (484 to 531) | 500 (476 to 505) | 3,430 | 2,870 | 2,825 | 9,398 |
| Lock call | 437 (420 to 475) | 832 (811 to 863) | 4,395 | 1,463 | 2,708 | 7,570 |

## The player

`player --instances 1000000 --voters 3 --cores-per-voter 8`, each release's own, quick, with no steal. Every put was acknowledged, and the player was never the limit.

| Build | Ready p99, s | The last dead lease is late by, s |
|---|---|---|
| 0.5.0 | 0.92; 1.00; 0.78 | 12.4; 11.6; 10.4 |
| `57c55dec` | 0.79; 1.19; 1.12 | 6.2; 7.7; 6.6 |
| With `--auth --limits` | 1.22; 2.47 | 14.7; 21.8 |
| With [switches](patches/expiry-pace-switches.patch): `FULL_USE=1.1 SHARE=0.5` | 1.05 | 3.8 |

An earlier sitting had `f3eee039` with that patch and about 1% of steal, straight after a load of 24 GB. With no switch set it took 2.5 s and was 17.9 s late. With those two it took 0.66 and 4.3, and with `GAP_TIMES=2` 1.4 and 8.3.
So on a quiet machine a larger share for expiry nearly halves the delay at no visible cost, unlike [on a busy one](a-million.md#what-failed-and-wrong-guesses). It was not adopted: it still misses 1 s, and was not tried with a slow follower.

## Past saturation

`scripts/bench-saturation.py`, quick, one run each with seed 1 and the new drill and `gofleet`. Five cases ran at once, on four cores each, beside a load on other cores. [The runs of `ce0f9ba8`](past-saturation-at-0.6.0.md) are the manual's other column. No run had a wrong answer or an election.

| Case | 0.5.0: starts a second; lost; ready p99 | `57c55dec` | Until full pace: 0.5.0; `57c55dec` |
|---|---|---|---|
| `load-x1` | 72; 0; 11 s | 81; 0; 6.6 s | |
| `load-x2` | 54; 0; never | 73; 0; never | |
| `load-x4` | 25; 8; never | 72; 0; never | |
| `load-x10` | | 7.8; 280; never | |
| `weak-three:drill` | 58; 0; 22 s | **52**; 0; **27 s** | |
| `weak-three:etcd` | 60; 272; 0.43 s | 60; 98; **1.6 s** | |
| `weak-all:drill` | 113; 2,269; 1.9 s | 108; 0; **36 s** | Never; never |
| `weak-all:etcd` | 60; 849; 0.40 s | 60; 10; 0.31 s | 13 s; 0 |
| `recovery:drill` | 41; 417; never | 49; 0; 39 s | Never; 24 s |
| `recovery:etcd` | 26; 4; 33 s | 40; 4; 20 s | 15 s; 0 |
| `recovery:module` | | 44; 4; 14 s | 0 for `57c55dec` |
| `crowd:etcd` | | 34; 0; never | |
| `crowd:options` | | 38; 0; 35 s | |
| `crowd:module` | | 84; 0; 5.6 s | |
| `single-cores` | 87; 0; 21 s | 113; 0; 8.4 s | |

## What stands in the way

| Missed | Why | Shown in |
|---|---|---|
| `blip` and `burst` through etcd's API | The nodes are full in a burst: 14.4 of 15 cores. A start costs 2.4 ms, two thirds of it on client threads, and sending alone takes more than the whole limit. That profile is of 0.5.0, whose costs are unchanged | [Where the time goes](where-the-time-goes.md#what-stands-in-the-way) |
| Cores with `Attach`, in `steady` and in a small blip | Consensus takes about 2.4 cores at any load. Rounds further apart would save that, but slowed 20 waiting clients by 27% | [Rounds](rounds-by-the-trip.md#not-built), [`Attach`](attach.md#measured) |
| `burst` with `Attach` | Not isolated. The nodes used 10.3 of 15 cores, which is 1.3 ms an instance against 0.86 for the target on all 15. The busiest generator was at 76% | This page |
| 750 hand-overs by the Lock call, in `raw` | Not traced. `gauge` had 832 with a release build, so the quick build may be the difference | This page |
| 200 clients, and hand-overs | Half of the CPU is the kernel's. A hand-over by `Mutex` or the module waits for reads that a majority must confirm | [Their limits](what-limits-hand-overs-and-crowds.md#what-stands-in-the-way) |
| A million | The one thread that decides commands peaks at 0.98 to 1.00 cores | [A million](a-million.md#what-stands-in-the-way) |
| Ten times capacity, weak links and the drill's recovery | A link is overfull before a node can refuse anything | [Past saturation](past-saturation-at-0.6.0.md#what-stands-in-the-way) |

## Not measured again

The drill with 2,000,000 keys, `blackout`, 18,000 Go clients on one machine, and the drill against etcd left the manual. [The last figures](figures-published-with-0.5.0.md) for those, and for single calls, the libraries, backup, the resolver, partitions and sites, are from 0.5.0 or earlier.

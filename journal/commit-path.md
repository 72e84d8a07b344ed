# The path of a commit and of a read

> Area: consensus. Status: current. Result: Cuts the 58 wake-ups and nine threads of one put.

## The problem

One put woke threads 58 times on five nodes, and passed through nine in a row. Consensus, the log and apply took half of a small blip's CPU.
The targets were 1,310 puts and 3,090 current gets a second for one client, 1,020 hand-overs of a lock, a blip's ready p99 of 20 ms on
6 cores, and half the CPU for `steady` and for a small blip. **None was met.** This page says what was gained, and how far the floor is.

## What the parts cost

Small C programs, on a busy virtual machine with one virtio disk that has a write cache and no FUA.

| | CPU, µs | Time, µs |
|---|---|---|
| Waking a thread on the same core | 4 | 4 |
| On another core | 28 | 40 |
| A sleep with a time-out of 1 ms instead of 50 ms, extra | 5 to 9 | |
| A write and `fdatasync`, alone | 46 to 59 | 180 to 200 |
| Three at once, until the last ends | 62 to 68 each | 330 to 365 |
| Five at once, until the third ends | 51 each | 315 to 320 |
| Three at once with `O_DIRECT` and `O_DSYNC` | 48 to 53 each | 290 to 340 |

Every kind of sync sleeps twice, for the write and for the flush. Segments were already preallocated. In real nodes each run of a thread costs about 60 µs
of CPU, whatever it does. A fifth of all samples are in the switch of threads, a twelfth or more in waking another, and no function of ours has 1%.
So CPU follows the number of wake-ups.

## The floor

For a client of a follower. A *hop* is a message on loopback with its wake-up, at about 55 µs. A call of etcd's Go client that asks no peer is taken as 200 µs.
These floors are estimates.

| | Needs | Floor | Before | Now |
|---|---|---|---|---|
| A put | The call, 4 hops, a sync of 320 µs | 740 µs | 1,140 µs | 990 µs |
| A current get | The call, 2 hops | 310 µs | 530 µs | 400 µs |
| A hand-over by the Lock call | A put | 740 µs | 1,280 µs | 1,130 µs |
| A hand-over by etcd's recipe | A put, and the two gets that the client makes before it returns | 1,360 µs | 2,580 µs | 2,030 µs |

So the target for the recipe, 980 µs, is below its floor here unless reads trust clocks. A stock start is five commits and 22 other trips, and takes 13 ms on a nearly idle cluster.

```text
before  shard > consensus > leader > follower > log > follower > leader > consensus > apply > shard
now     shard > consensus > leader > follower (syncs) > leader > consensus (applies) > shard
```

The other missed targets have rougher floors. "Now" is from [the manual](../docs/performance.md) and [the comparison with ZooKeeper](../docs/performance.md#beside-etcd-and-zookeeper).

| Miss | Now | Floor | Times the floor | Tried |
|---|---|---|---|---|
| `blip`: ready p99 | 88 ms | 13 ms, a start on an idle cluster | 6.8 | The changes below |
| `blip`: cores | 9.8 | [6, from a toy server](figures-of-earlier-builds.md#what-limits-the-misses) | 1.6 | Those, and [fewer socket writes](deliveries.md) |
| `burst` | 10.3 s | [2 s, likewise](figures-of-earlier-builds.md#what-limits-the-misses). The drill itself needs 3 to 4 | 5 | [Our own framing](http2.md), and [fewer allocations](calls.md) |
| 10,000 of etcd's clients: ready p99 | 68 ms | The same 13 ms | 5.2 | The changes below |
| 13,000 starts on five cores: ready p99 | 498 ms | The same 13 ms, which allows for no queueing | 38 | Nothing for this row alone |
| One client's lock and release | 2,340 µs | Two puts, 1,480 µs | 1.6 | The changes below |

No floor has been worked out for the CPU of `steady`, of the small blip or of one start beside ZooKeeper, or for the puts and gets of 200 clients.

## The changes

| Name | Change |
|---|---|
| Threads | Three consensus threads wait on one epoll. The one that ran a round syncs or applies, and the others are still waiting, so nobody is woken to take over. Timers are exact |
| Filter | Apply wakes a shard only if it watches one of the changes, or every 20 ms |
| Reads | A follower asks the leader and one other follower at once, and counts itself |
| Origin | A commit is announced first to the follower that forwarded last |
| Apply first | When a round brings a commit and a write, the thread applies and then syncs, instead of waking the apply thread |
| Renewals | All shards start their rounds of renewals at multiples of 30 ms of the wall clock |
| Deliveries | A shard that holds events wakes for them at most 40 times in a hold |
| Late | Spares are called after twice the usual commit, within 1.5 to 3 ms. It was measured as a fixed 4 ms |
| Read gap | Busy rounds of reads are 0.2 ms apart, not 0.6. It was measured with the gaps of writes shortened too |
| Timer | The timer is moved when its deadline is put off. It was not measured by itself |

Five nodes of one core on a quiet machine, etcd's Go client, no LTO. Each cell is two runs of 0.5 s, five minutes apart. The second pass was quicker throughout,
and equal settings differ by up to a tenth, so **only the steps to Threads and to Reads stand out from the noise.** The first six rows each add to the one above, and the rest each add to Origin.
The switches are in [a patch](patches/commit-path-switches.patch) for `077c27b1`.

| A second | Puts | Gets | Recipe, 1 client | Recipe, 20 | Lock call, 20 | Puts, 200, thousands | Gets, 200, thousands |
|---|---|---|---|---|---|---|---|
| `d0e4c37` | 800; 960 | 1,742; 2,023 | 400; 469 | 371; 404 | 739; 819 | 48; 58 | 104; 105 |
| Threads | 913; 1,044 | 1,848; 2,124 | 439; 514 | 389; 450 | 759; 873 | 58; 59 | 96; 120 |
| Filter | 909; 1,074 | 1,771; 2,100 | 436; 506 | 400; 438 | 769; 832 | 54; 65 | 101; 119 |
| Reads | 953; 1,006 | 2,157; 2,517 | 422; 486 | 440; 448 | 803; 787 | 57; 57 | 116; 132 |
| Spares for lone writes (dropped) | 903; 971 | 2,363; 2,474 | 447; 496 | 443; 488 | 776; 866 | 54; 65 | 112; 137 |
| Origin | 911; 1,098 | 2,391; 2,536 | 461; 527 | 500; 508 | 807; 915 | 56; 60 | 121; 121 |
| Apply first | 1,007; 1,024 | 2,370; 2,620 | 492; 521 | 482; 504 | 842; 924 | 63; 62 | 132; 141 |
| Gaps of 0.2 ms | 936; 969 | 2,419; 2,068 | 479; 492 | 466; 471 | 896; 828 | 63; 65 | 147; 131 |
| The origin last (dropped) | 873; 1,036 | 2,086; 2,608 | 418; 506 | 419; 483 | 713; 835 | 55; 61 | 124; 117 |
| Shards run rounds (dropped) | 1,069; 997 | 2,383; 2,438 | 493; 461 | 481; 477 | 847; 793 | 61; 59 | 120; 130 |
| Two rounds out at any time (dropped) | 981; 1,112 | 2,232; 2,608 | 465; 455 | 441; 463 | 797; 862 | 58; 61 | 129; 129 |

The drill on nodes of three cores, with at most 50,000 data keys. One run each. The small blip has the rates of 4,000 instances, for 10 s. Each row adds to the one above.

| Workload | Build | Cores | Shards' part | Runs of threads a second | Put p50; p99, ms | Ready p50; p99, ms |
|---|---|---|---|---|---|---|
| Small blip | `d0e4c37` | 3.23 | 1.13 | 73,000 | 1.69; 2.8 | 13.2; 16.8 |
| | Threads | 3.18 | 1.17 | 59,000 | 1.61; 2.7 | 13.1; 17.3 |
| | Filter, Reads, Origin, spares for lone writes | 2.79 | 1.09 | 44,000 | 1.73; 2.9 | 13.4; 19.5 |
| | Renewals, Deliveries, Late | 2.56 | 0.93 | 41,000 | 1.70; 3.3 | 13.4; 18.8 |
| | Apply first, shards run rounds | 2.53 | 1.01 | 36,000 | 1.70; 3.4 | 13.4; 20.1 |
| `steady` | `d0e4c37`, with 5% of steal | 5.24 | 3.10 | 69,000 | 2.32; 9.0 | |
| | Threads, Filter, Reads, Origin, spares for lone writes | 5.08 | 3.00 | 57,000 | 1.89; 5.3 | |
| | Renewals, Late, and a gap of 1 ms | 4.58 | 2.76 | 49,000 | 1.98; 5.4 | |
| `blip` | `d0e4c37` | 9.56 | 6.52 | 80,000 | 2.85; 8.0 | 19.8; 37.1 |
| | Threads, Filter, Reads, Origin, spares for lone writes, under `perf` | 10.18 | 6.57 | 84,000 | 2.80; 7.6 | 19.6; 35.1 |
| | Renewals, Deliveries, Late, Apply first, shards run rounds | 9.39 | 6.72 | 74,000 | 2.50; 6.5 | 17.3; 30.3 |

## What failed, and wrong guesses

- **I expected the threads to save 0.45 of a core in a small blip. They saved 0.05.** The hand-offs that went were the cheap wake-ups. Those that remain are messages and the disk's interrupts.
- **Spares for lone writes** saved about 0.15 of a core in a small blip, in local runs. Three syncs of three are slower than the quickest three of five, and the small blip's p99 rose by a tenth in the step that had them. Dropped.
- **Shards that run a round themselves** save one more hand-off, and showed no gain alone. A shard has low priority, and one that was preempted would hold the lock that heartbeats need. Dropped.
- **A replica's test failed** when reads changed the phase of its probes. The replica timed one awaited entry at once, so it could take 4 s to leave a slow source, and it serves for only 3 s. It now times several.

| Not built | Because |
|---|---|
| `O_DIRECT` | About 15 µs of CPU for a sync, and no sure gain in time. Restarts and peers would read the log from the disk |
| Telling only waiting nodes of a commit | Under load the next entry carries the news. By count it saves 900 wake-ups a second of 41,000 in a small blip, and watchers and lock waiters would hear later |
| Polling instead of sleeping | It could save about 40 µs a hop, but at a small blip's rates every node would spin all the time |
| Rounds 2.5 ms apart | The only way found to halve a small blip's CPU. By count it adds 5 ms to a start |

## What is left

The combination that was kept has not been run at full size: the last rows above include two changes that were dropped. A blip was profiled, but no single commit in it was traced.
A lone Lock call had seemed 7% slower at `85e0075` than at `d0e4c37`. Beside the recipe, on one core and in memory, it ran at 0.98 of its rate before and 1.02 after, so that was not reproduced.

Shards are 70% of a blip's CPU and 60% of `steady`'s, so neither CPU target can be met below them. They are woken for each call and each renewal.
The slowest second of a blip is the first, with a p99 of 130 to 150 ms, in which the drill's own timers were up to 120 ms late.

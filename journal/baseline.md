# The baseline, and the runs behind the published figures

> Area: performance. Status: current. Result: The first full blip passed every check, with a ready p99 of 2,900 ms.

The baseline is commit cf7f7e2. Its first full `blip` passed all 15 checks: all ready 30.2 s, leadership
lag 0.32 s, ready p50 74 ms and p99 2,900 ms, put p99 272 ms, delivery p99 283 ms, global key 1,839 ms,
12.0 cores, 3,474 MiB. In `burst` the fleet was not ready after 18 s.

The machine and commands are in [docs/performance.md](../docs/performance.md). "Withheld" is the time that
the host withheld the virtual CPUs. Latencies are in ms. No run is left out.

## Each workload once

At 1791c43: `burst`, `failover`, `failover-pause`, `blackout`, `renewal-storm` and `two-down`, in that order on
one data folder, then `blip-secure` (ready p99 12,517, 265 s withheld) and `blip-password`. At 1941d96:
`steady`, `blip-silent` and `slow-watchers` on one data folder, then `raw` and the other fleets.

`--campaign call` failed 3 of 15 checks at 1941d96 (seed 1442502883). The checker took a withdrawn
candidacy for an expiry; 1c9a035 and 0371b93 correct it.

## Beside etcd 3.7.5, at 376b6f8

In the order run. The unmeasured first fleet started over "warm-up" seconds.

| Server | Instances | Warm-up | Ready p50 | p99 | Lag, s | Put p99 | Delivery p99 | Global key | Cores | MiB | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| etcd (a) | 8,000 | 20 | | | | | | | | | 1.9 |
| Tidewater | 4,000 | 5 | 15.1 | 26.9 | 0.17 | 5.3 | 12.9 | 18.6 | 3.28 | 482 | 0.4 |
| etcd | 4,000 | 20 | 28.3 | 1,368 | 5.94 | 212 | 193 | 192 | 7.60 | 359 | 2.2 |
| Tidewater | 4,000 | 5 | 15.4 | 27.9 | 0.17 | 5.4 | 13.8 | 20.4 | 3.24 | 469 | 0.4 |
| etcd | 4,000 | 20 | 24.1 | 1,376 | 4.60 | 228 | 219 | 288 | 7.16 | 350 | 1.2 |
| Tidewater | 4,000 | 5 | 17.2 | 30.0 | 0.17 | 6.2 | 14.1 | 19.7 | 3.51 | 474 | 1.3 |
| etcd | 2,000 | 10 | 18.9 | 428 | 1.35 | 62 | 56 | 56 | 4.40 | 227 | 0.6 |
| Tidewater | 30,000 | 12 | 27.1 | 87 | 0.19 | 20.7 | 171 | 226 | 10.0 | 2,740 | 8.6 |
| etcd (b) | 12,000 | 30 | | | | | | | | | 11.1 |
| etcd (c) | 40,000 | 30 | | | | | | | | | 1.4 |
| Tidewater | 50,000 | 17 | 54.0 | 496 | 0.24 | 96.8 | 249 | 314 | 12.3 | 3,835 | 14.8 |

Every run with figures passed all 15 checks. etcd's `raw` ran between (b) and (c). We had guessed that
etcd would carry 8,000, which cost one of its three runs at 4,000.

- (a) The drill gave up waiting 60 s after the blip, and was still checking at the run's limit of 130 s.
  With more patience it might have given figures.
- (b) The run ended after 113 s with a Go stack trace from etcd. Only its last lines were kept, so the
  cause is unknown.
- (c) The drill gave up on the first fleet, and ended with etcd's "too many requests" at the limit of 110 s.

## The baseline against 3b30d54

The full `blip`, both driven by 3b30d54's drill through `--server`, in the order run. All passed all 15 checks.
The host was oversubscribed throughout, so the sizes of the differences are rough. The ranges of ready p99
and put p99 do not overlap; the others do. To save time, the warm-up was 15 s for 3b30d54 and 30 s for the baseline.

| Commit | Ready p50 | p99 | All ready, s | Lag, s | Put p99 | Delivery p99 | Global key | Cores | MiB | Withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|
| cf7f7e2 | 1,286 | 9,306 | 33.9 | 0.74 | 602 | 643 | 2,264 | 12.1 | 3,556 | 108 |
| 3b30d54 | 53.5 | 1,425 | 30.8 | 0.40 | 181 | 532 | 697 | 12.1 | 3,590 | 117 |
| cf7f7e2 | 1,016 | 3,883 | 32.7 | 0.32 | 489 | 696 | 2,100 | 11.7 | 3,529 | 209 |
| 3b30d54 | 1,245 | 2,589 | 30.9 | 0.48 | 446 | 1,229 | 1,663 | 11.8 | 3,602 | 362 |
| cf7f7e2 | 113 | 3,293 | 30.4 | 0.38 | 684 | 399 | 798 | 11.8 | 3,509 | 216 |
| 3b30d54 | 47.4 | 293 | 30.1 | 0.23 | 55.6 | 204 | 367 | 10.9 | 3,607 | 96 |

Then, at 3b30d54:

| Run | Result | Withheld, s |
|---|---|---|
| `overload --data-keys 200000`, seed 895884415 | **Failed** 1 of 16 checks: 51,902 of 298,111 background puts unacknowledged. 92,009 calls got no answer. Useful 83.3%, sent 86.3% and refused 1.45% of a peak of 259,308/s; normal after 4.6 s. Not yet diagnosed | 126 |
| `catch-up --history 2000000` | Passed. 686,718 events owed, caught up in 0.82 s, put p99 214 | 60 |
| `blip --campaign call --data-keys 200000` | Passed. Ready p50 103, p99 434 | 102 |
| `blip-secure` | No result: loading took 35 s, and our limit of 90 s stopped it 18 s into the blip | 224 |

## On a quiet machine, at 4a0e7d4

No sitting above had a quiet host for the plain blip, so it was run on a second machine of the same size
once nothing else was running there: `drill blip blip blip --instances 40000 --warm-up 15`, 1.3 s withheld
in all. These were not alternated with the baseline. Each passed all 15 checks.

| Seed | Ready p50 | p99 | Lag, s | Put p99 | Delivery p99 | Global key | Cores | MiB |
|---|---|---|---|---|---|---|---|---|
| 1417317035 | 23.4 | 110 | 0.19 | 17.3 | 185 | 219 | 10.3 | 3,598 |
| 1520157162 | 22.3 | 75.3 | 0.19 | 12.8 | 180 | 229 | 9.57 | 3,542 |
| 3339333270 | 22.8 | 117 | 0.34 | 16.6 | 183 | 223 | 9.82 | 3,569 |

Then, with 200,000 keys, `blip-secure` had a ready p99 of 1,303 ms on 13.3 cores, and `blip-password` 56.6 ms.

## After the second pass

Alternately on a shared host, all driven by 269de7f's drill, with the default warm-up at 40,000 and 15 s at
4,000. All passed every check. The withheld time covers a row's two runs.

| Server at 40,000 | Ready p50 | p99 | Cores | Server at 4,000 | Ready p50 | p99 | Cores | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| cf7f7e2 | 135 | 3,473 | 12.1 | etcd | 22.8 | 1,057 | 7.08 | 210 |
| 269de7f | 24.5 | 65.5 | 10.6 | 269de7f | 14.3 | 23.2 | 3.24 | 98 |
| cf7f7e2 | 55.0 | 2,310 | 12.4 | etcd | 24.1 | 1,229 | 7.19 | 7 |
| 269de7f | 20.2 | 43.0 | 10.0 | 269de7f | 13.6 | 22.5 | 3.12 | 25 |
| cf7f7e2 | 59.9 | 2,327 | 12.4 | etcd | 26.6 | 1,745 | 7.49 | 14 |
| 269de7f | 20.0 | 41.7 | 10.0 | 269de7f | 13.3 | 20.7 | 3.09 | 6 |

An earlier sitting compared 1ae0ada with ce5df0e on a host that was very uneven, and shows little. In
particular it shows no gain in `burst`. The withheld time covers everything in the row.

| Commit | `blip` p99 | `burst`, s | Also in that run | Withheld, s |
|---|---|---|---|---|
| 1ae0ada | Failed 5 checks | Failed | | 4,097 |
| ce5df0e | Failed 1: the first fleet was late | 41.5 | `steady` put p99 15.6, global key 240; `blip-silent` 121 | 2,114 |
| 1ae0ada | 105 | 12.7 | | 25 |
| ce5df0e | 85.5 | 15.1 | `blip-secure` 1,180; `blip-password` 219 | 395 |
| 1ae0ada | 118 | 13.4 | | 41 |
| ce5df0e | 52.0 | 11.9 | 60,000: 897; 70,000: 1,090 | 155 |

The published table is 82957f0 on the quiet machine, with no time withheld: three blips (seeds 3189599663,
72268155 and 4082910377) and `blip-secure` with the default warm-up; `steady`, three bursts, `blip-silent` and
`blip-password` with 15 s; the faults and `renewal-storm` with 10 s. Its other rows are from earlier commits of
the same day, listed in [history.md](history.md), [admission.md](admission.md), [raw.md](raw.md),
[fan-out.md](fan-out.md) and [go-fleet.md](go-fleet.md). The soak was not repeated after 4a0e7d4.

Also at 82957f0, on a shared host: `slow-watchers` 2,097 ms with 571 s withheld, 50,000 instances 2,720 ms with
269 s, and the fleet in waves 987 ms with 41 s. To tell noise from a fault I repeated the first on the quiet
machine, with 200,000 keys to save time: 25 ms. There 60,000 instances took 49 ms, and 72,000 took 221. All passed every check.

## After the work on expiry

`blip` at 40,000, alternately with the release `ae8748e` on shared hosts, in three sittings. All passed every check,
and none shows a difference: at this size apply was never the limit. Each cell has ready p99 in ms, with the seconds withheld.

| New build | Release | New |
|---|---|---|
| `171beb3` | 130 (22), 44 (9), 59 (90) | 111 (121), 43 (15), 55 (74) |
| `7ee1451` | 950 (148), 50 (16), 54 (11) | 40 (4), 110 (148), 60 (164) |
| `90de436` | 237 (110), 93 (112), 55 (22) | 195 (131), 70 (39), 54 (17) |

The first sitting also ran `burst`: 12.6, 10.8 and 13.6 s for the release, and 13.9, 10.8 and 9.5 s for the new build.

The published `blip` and `failover` are `90de436` with a warm-up of 15 s, seeds 250375148, 149216178, 1196110079 and
441386320, and 7 s withheld in all. The quiet machine that gave 25 ms was no longer to be had, and the release was not run beside these.

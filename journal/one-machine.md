# The full-size drill after the redesign

> Area: performance. Status: superseded. Result: Every run of the full-size drill after the redesign.

Every run, in order, on the machine of [docs/performance.md](../docs/performance.md). Each sitting had a fresh machine.
All used the newer build's drill, `--instances 40000 --give-up 30`. `d2b8e4f` and `c1c9ab7` have the code of `a0ec98a`.
Times are in milliseconds unless marked. Checks passed unless a row says so.

| Sitting, build | Workload, warm-up in s | Seed | Steal, % | Ready p99 | All ready, s | Leadership lag, s | Put p99 | Delivery p99 | Renewal p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, `fd48421` | `blip`, 30 | 2051659322 | 5.7 | 87 | 30.1 | 0.21 | 14 | 212 | 31 | 11.3 | 3,755 |
| | `burst`, 15 | 3756372371 | 1.0 | 26,083 | 28.0 | 17.9 | 1,761 | 12,845 | 1,647 | 11.6 | 4,365 |
| | `failover`, 15 | 1588405160 | 2.0 | 623 | 30.3 | 1.52 | 64 | 432 | 48 | 10.1 | 4,277 |
| | `power-cut --go-client 2`, 15: two calls timed out | 3125858996 | 12.5 | 1,081 | 30.1 | 3.33 | 3,047 | 643 | 120 | 12.1 | 4,318 |
| 2, `e60f1dc` | `burst`, 15 | 1900370916 | 4.9 | 12,845 | 13.8 | 4.13 | 1,499 | 2,916 | 2,195 | 12.5 | 4,024 |
| 2, 0.1.0 | `burst`, 15 | 1293003873 | 5.8 | 10,879 | 13.0 | 0.34 | 247 | 7,537 | 354 | 13.8 | 3,918 |
| 2, `e60f1dc` | `overload --duration 30`, 15: **failed** | 1930455903 | 9.8 | | | | 26,214 | 26,608 | 1,368 | 12.3 | 4,355 |
| | `two-down`, 15 | 3764552013 | 1.8 | 1,737 | 31.5 | 0.23 | 68 | 1,171 | 119 | 7.4 | 4,784 |
| | `slow-commits`, 20 | 519111828 | 2.6 | 1,892 | 31.7 | 1.44 | 287 | 453 | 500 | 9.6 | 3,736 |
| | `bad-link`, 15 | 543563073 | 5.7 | 6,619 | 34.9 | 6.38 | 2,900 | 2,474 | 1,819 | 10.0 | 4,267 |
| 3, 0.1.0 | `blip`, 12 | 55455071 | 0.3 | 1,147 | 31.6 | 0.36 | 173 | 270 | 178 | 11.7 | 3,529 |
| | `burst`, 12 | 1770451477 | 0.1 | 12,780 | 14.4 | 0.34 | 565 | 7,012 | 623 | 14.1 | 4,024 |
| 3, `d2b8e4f` | `blip`, 12 | 1620903229 | 6.0 | 201 | 30.1 | 0.24 | 27 | 274 | 42 | 12.4 | 3,774 |
| | `burst`, 12 | 2195660415 | 0.6 | 12,255 | 14.1 | 4.13 | 741 | 3,408 | 1,565 | 13.8 | 3,924 |
| | `overload --duration 30`, 12 | 3337859224 | 0.2 | | | | 6,783 | 9,110 | 2,081 | 10.2 | 4,228 |
| 3, 0.1.0 | `blip`, 12 | 1437423894 | 1.1 | 79 | 30.0 | 0.21 | 20 | 201 | 29 | 10.1 | 3,528 |
| | `burst`, 12 | 3552679980 | 0.2 | 8,716 | 10.3 | 0.71 | 209 | 7,799 | 705 | 14.7 | 3,896 |
| 3, `d2b8e4f` | `blip`, 12 | 947498366 | 0.9 | 66 | 30.0 | 0.21 | 16 | 201 | 29 | 10.6 | 3,785 |
| | `burst`, 12 | 4157294100 | 0.3 | 12,714 | 14.1 | 2.58 | 602 | 1,720 | 1,327 | 13.7 | 3,937 |
| 3, 0.1.0 | `blip`, 12 | 163923473 | 6.4 | 234 | 30.1 | 0.24 | 55 | 212 | 51 | 9.8 | 3,541 |
| | `burst`, 12 | 3861331130 | 8.3 | 11,993 | 13.9 | 0.32 | 322 | 8,159 | 651 | 13.9 | 3,828 |
| 3, `d2b8e4f` | `blip`, 12 | 4018809079 | 0.5 | 91 | 30.0 | 0.20 | 23 | 190 | 32 | 10.6 | 3,761 |
| | `burst`, 12 | 1582931403 | 3.3 | 15,794 | 17.0 | 5.87 | 475 | 4,489 | 1,630 | 13.0 | 3,914 |
| 4, `c1c9ab7`, no LTO | `failover-pause`, 12 | 4160917064 | 20.1 | 4,719 | 33.0 | 5.29 | 782 | 1,655 | 198 | 10.1 | 4,299 |
| | `blip-silent`, 12 | 2063509439 | 23.0 | 4,555 | 36.3 | 0.44 | 180 | 1,343 | 231 | 11.9 | 4,289 |
| | `renewal-storm`, 12: **failed** | 948295037 | | | | | | | | | |

The first seed had lost three sessions on a machine with several times more work than cores, and lost none here. In the last run only 36,797 of the
first fleet were ready 30 s after the last was due, and none lost its session. The host is the likely cause, but it was not run again. The drill said that its
generator may have been the bottleneck in every `burst` of 0.1.0, the second sitting's other `burst` and its `overload`, and the last two runs.
From the second sitting on, one node's metrics were read every 2 s in the newer build's runs that had a `burst`.

## What is wrong with `burst`

The 28 s did not come back after `e60f1dc`, which keeps shards from waiting for a worker, but I did not isolate that change. What remains is
that the queue is inside the node. Its `start_window` reached 1,300 to 3,000 in every run, while `shard_queue_seconds` read 13 to 210 ms. A median
instance spent 1.5 to 1.8 s on its watches, against 0.2 s in 0.1.0, and renewals and leaders wait in the same passes. My guess is that
the window grows whenever a sample of the standing delay is low, faster than the instances that it admitted show their cost.

The window was only the permission. The scheduler used it 64 admissions at a time, and [now gives a few in each pass](two-cut-off.md#the-root), so a
shard admits no faster than it finishes. These runs have 50,000 data keys, a warm-up of 8 to 10 s and no whole-program optimisation. The first two
rows were alternated, and the first run of 0.1.0 had 8% steal. The generator was near its limit in all.

| Build | All ready, s | Leadership lag, s | Renewal p99 | Delivery p99 |
|---|---|---|---|---|
| 0.1.0 | 21.0, 15.1, 13.7 | 0.76, 0.52, 0.92 | 465 to 758 | 7,307 to 9,044 |
| One admission in a pass | 15.9, 13.6, 14.6 | 0.36, 0.30, 0.27 | 80 to 90 | 1,409 to 1,499 |
| And one delivery in a pass | 14.9 | 0.45 | 83 | 2,605 |
| Four admissions | 12.9 | 0.34 | 105 | 2,343 |
| Four, and next to no deliveries | 12.9 | 0.32 | 92 | 7,897 |
| Another sitting: three admissions, with the cheaper framing, deliveries and rounds | 9.0 | 0.24 | 90 | 2,540 |
| That with six admissions and six deliveries, at 5% steal | 11.1 | 0.34 | 108 | 2,703 |

So starving events gains nothing that shows, and the rest is the cost of a start. In that second sitting `two-down` took 30.2 s. A hold of 200 ms in
`blip`, with a tenth of the shard's time kept spare, took the nodes from 10.4 to 10.2 cores and delivery p99 from 186 to 222 ms, so the hold stays at 160.
In `steady` the global key took 165 ms. The scheduler is about 2% of a shard there, and the kernel's writes are most of the rest.

## A busy client in a flood

In the failed `overload`, 27,243 of 251,983 background puts were never acknowledged. The memory budget gave each of a node's 200 connections an equal share,
about 150 calls, and then stopped reading. So the fair queue never saw the backlog, and the background's connection got 200 puts a second of the 600 that it needed. Smaller
drills pass because their background scales down and the flood does not. These are single runs of `overload --put-rate 3000 --duration 15` with 100 or 500 instances, on a busy machine:

| Rule | Put p99 | Calls unanswered for 10 s | |
|---|---|---|---|
| Equal shares | 12.1 s | 6,191 | |
| The share grows with the time since the socket was empty | 11.7 s | 5,715 | Flooders' sockets are seldom empty either |
| The share is multiplied by the socket's backlog | 9.7 s | 785 | The backlog tells them apart, 550 KiB against 25. But reads overshoot until nothing is free, and any multiple of that is nothing |
| **32 MiB is kept back, and less from a client with a longer backlog** | 4.3 s | 0 | Kept |

At full size it then passed, in one run. That run found a peak of only 105,000 puts a second, with puts stalling for seconds as it looked, so its 139% of the peak says
nothing. A node also stopped answering for a while because it could not stay current. Neither was traced. Connections that keep sessions are refused, not left
unread, so the rule does not apply to them. Its two numbers were not tried at half and double.

## With own framing and short passes

Three sittings, each on a fresh machine, in order. All have link-time optimization and `--give-up 30`, and passed every check. The warm-up was 12 s, but 8 at 4,000 instances,
15 for `blip-secure` and 24 at 80,000. Loading takes 31 s, so in the second and third sittings a server kept its `--data-dir` from one drill to the next. The first `blip` of a server follows its load,
and the others follow a restart. Units are as above.

| Sitting, build | Workload | Seed | Steal, % | Ready p99 | All ready, s | Leadership lag, s | Put p99 | Delivery p99 | Renewal p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 5, `15ee018` | `blip` | 2227436300 | 3.5 | 71 | 30.0 | 0.20 | 13 | 188 | 26 | 10.4 | 3,270 |
| | `burst` | 1600825749 | 1.1 | 9,437 | 10.7 | 0.26 | 104 | 2,540 | 115 | 13.9 | 3,422 |
| 5, 0.1.0 | `blip` | 1319309100 | 0.8 | 220 | 30.0 | 0.24 | 56 | 202 | 47 | 9.8 | 3,534 |
| | `burst` | 2422571816 | 0.2 | 12,059 | 13.7 | 0.38 | 254 | 7,963 | 379 | 14.4 | 3,803 |
| 5, `15ee018` | `blip --start quick` | 4210605196 | 2.9 | 38 | 30.0 | 0.20 | 20 | 201 | 22 | 8.4 | 3,194 |
| | `burst --start quick` | 919980494 | 5.5 | 5,734 | 7.0 | 0.21 | 95 | 1,810 | 121 | 12.6 | 3,365 |
| 6, `1121c85` | `failover` | 1615557956 | 5.8 | 399 | 30.0 | 1.50 | 38 | 524 | 31 | 9.5 | 3,398 |
| | `failover-pause` | 2413762698 | 0.8 | 2,572 | 32.5 | 2.22 | 713 | 573 | 32 | 9.1 | 3,658 |
| | `renewal-storm` | 1654041545 | 0.4 | | | | 85 | 432 | 172 | 7.3 | 3,611 |
| | `two-down` | 1706224209 | 0.0 | 187 | 30.2 | 0.20 | 10 | 664 | 34 | 6.6 | 3,674 |
| | `blip-silent` | 2545888285 | 0.2 | 45 | 30.0 | 0.20 | 9.9 | 179 | 24 | 9.5 | 3,770 |
| | `slow-watchers --duration 30` | 1201422281 | 0.7 | 41 | 30.1 | 0.20 | 8.8 | 181 | 35 | 8.5 | 3,601 |
| | `overload --duration 30` | 996112445 | 3.3 | | | | 2,392 | 2,523 | 219 | 11.4 | 3,477 |
| | `slow-commits` | 1995325455 | 0.2 | 1,851 | 31.8 | 1.36 | 276 | 446 | 492 | 7.8 | 3,237 |
| 6, `cf7f7e2` | `blip` | 193459400 | 4.8 | 2,703 | 30.2 | 0.27 | 334 | 367 | 252 | 11.8 | 3,519 |
| 6, etcd | `blip --instances 4000` | 1926187861 | 0.1 | 1,171 | 30.0 | 5.08 | 193 | 187 | 189 | 7.5 | 381 |
| 6, `1121c85` | `blip --instances 4000` | 1849911008 | 0.1 | 20 | 30.0 | 0.20 | 3.1 | 114 | 33 | 3.4 | 438 |
| 7, `63e81c5` | `blip` | 375054902 | 4.0 | 64 | 30.0 | 0.20 | 13 | 202 | 28 | 10.1 | 3,237 |
| | `burst` | 2410175209 | 3.5 | 8,782 | 10.1 | 0.32 | 2,572 | 3,228 | 154 | 13.1 | 3,431 |
| 7, 0.1.0 | `blip` | 1524066253 | 1.1 | 93 | 30.0 | 0.20 | 24 | 193 | 28 | 10.1 | 3,539 |
| | `burst` | 2885204771 | 0.3 | 10,945 | 13.3 | 0.28 | 174 | 7,635 | 303 | 14.2 | 3,855 |
| 7, `63e81c5` | `blip` | 3412346018 | 0.2 | 35 | 30.0 | 0.20 | 7.7 | 182 | 22 | 9.15 | 3,516 |
| | `burst` | 91718182 | 0.1 | 6,586 | 8.0 | 0.20 | 52 | 2,310 | 70 | 13.9 | 3,502 |
| 7, 0.1.0 | `blip` | 3275838636 | 0.2 | 42 | 30.0 | 0.20 | 8.4 | 189 | 23 | 9.97 | 3,537 |
| | `burst` | 3838907408 | 0.3 | 9,896 | 11.2 | 0.33 | 224 | 7,635 | 283 | 14.6 | 3,763 |
| 7, `63e81c5` | `blip` | 3748258556 | 0.2 | 34 | 30.0 | 0.20 | 7.8 | 178 | 25 | 9.09 | 3,273 |
| | `burst` | 2050027338 | 0.1 | 5,472 | 6.6 | 0.20 | 49 | 2,179 | 66 | 13.5 | 3,306 |
| 7, 0.1.0 | `blip` | 1942196801 | 0.2 | 37 | 30.0 | 0.20 | 8.2 | 187 | 24 | 9.67 | 3,528 |
| | `burst` | 85810869 | 0.2 | 9,896 | 11.8 | 0.44 | 220 | 7,143 | 494 | 14.3 | 3,929 |
| 7, `63e81c5` | `blip` | 149179834 | 0.2 | 34 | 30.0 | 0.20 | 7.8 | 178 | 20 | 9.24 | 3,310 |
| 7, 0.1.0 | `blip` | 2521589164 | 0.1 | 38 | 30.0 | 0.20 | 8.5 | 187 | 22 | 9.74 | 3,521 |
| 7, `63e81c5` | `blip` | 3167566177 | 0.1 | 32 | 30.0 | 0.20 | 7.5 | 176 | 21 | 9.02 | 3,170 |
| 7, 0.1.0 | `blip` | 3518098879 | 0.2 | 42 | 30.0 | 0.20 | 8.7 | 189 | 23 | 9.97 | 3,517 |
| 7, `63e81c5` | `steady --duration 40` | 1858294218 | 0.1 | | | | 7.8 | 56 | 37 | 5.8 | 3,067 |
| 7, 0.1.0 | `steady --duration 40` | 3919864829 | 0.4 | | | | 12 | 87 | 36 | 6.2 | 3,535 |
| 7, `63e81c5` | `blip --instances 80000 --data-keys 1000000` | 844475557 | 0.1 | 153 | 30.0 | 0.21 | 23 | 643 | 31 | 13.0 | 2,321 |
| | `blip-secure` | 825437672 | 0.4 | 139 | 30.0 | 0.22 | 29 | 196 | 35 | 10.2 | 3,279 |

Other programs wrote 268 MiB to the disk in `renewal-storm`, and 355 in our `blip` of 4,000. One `bad-link` of `1121c85` has no result: my own time limit ended it 5 s after its fault.
`raw` ran in the sixth sitting, and each build's median and range in [the published figures](figures-of-earlier-builds.md#beside-etcd-and-the-baseline) are its three runs. In the third round
our puts, gets and transactions with 1,000 clients were all below those of 0.1.0.

- The first `burst` of `63e81c5` refused 447 calls, and its put p99 of 2.6 s is over ten times that of 0.1.0. The host took 3.5%. It did not recur, and was not traced.
- The first second of every full `blip` has a ready p99 of over 120 ms, on both builds. That is when 40,000 connections are reset. Its 1,333 instances are 3% of the fleet, so they can set the p99.
- After `failover-pause` the p99 of each second stays at 1.6 and then 2.6 s. The drill's client goes on dialling the frozen node, which is the likely cause.
- Nothing was changed for `overload`'s recovery.

## The final build

Two sittings, each on a fresh machine that built its own binaries, with the options, warm-ups and kept folders of the last section. Every run passed every check.
`29d4149` is the final code. It differs from `a36f66d` in serializable reads, `status` and `get --at`.

| Sitting, build | Workload | Seed | Steal, % | Ready p99 | All ready, s | Leadership lag, s | Put p99 | Delivery p99 | Renewal p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 8, `a36f66d` | `blip --start quick` | 1494207877 | 0.6 | 19 | 30.0 | 0.22 | 10 | 181 | 20 | 8.6 | 3,145 |
| | `burst --start quick` | 2616022546 | 2.6 | 5,898 | 7.2 | 0.20 | 72 | 1,368 | 97 | 12.5 | 3,439 |
| | `failover` | 2694687005 | 1.1 | 367 | 30.0 | 1.51 | 31 | 207 | 24 | 9.0 | 3,340 |
| | `failover-pause` | 1080337495 | 0.4 | 2,556 | 32.5 | 2.20 | 717 | 268 | 32 | 8.5 | 3,399 |
| | `two-down` | 1128156462 | 0.3 | 181 | 30.1 | 0.21 | 12 | 590 | 27 | 7.3 | 3,364 |
| | `bad-link` | 1564965232 | 0.1 | 16,910 | 47.8 | 5.76 | 2,802 | 1,810 | 1,180 | 7.6 | 3,566 |
| | `renewal-storm` | 3366767133 | 0.3 | | | | 84 | 569 | 166 | 7.3 | 3,208 |
| | `blip-silent` | 3899461799 | 0.3 | 58 | 30.0 | 0.20 | 11 | 184 | 25 | 10.0 | 3,340 |
| | `overload --duration 30` | 1852174595 | 0.8 | | | | 4,194 | 4,456 | 254 | 10.4 | 3,458 |
| 9, `29d4149` | `blip` | 1411307715 | 2.1 | 48 | 30.0 | 0.20 | 11 | 184 | 24 | 10.35 | 3,186 |
| 9, 0.1.0 | `blip` | 672195739 | 1.1 | 142 | 30.0 | 0.23 | 34 | 193 | 35 | 10.26 | 3,550 |
| 9, `29d4149` | `burst` | 317242217 | 0.5 | 6,226 | 7.5 | 0.20 | 49 | 2,392 | 66 | 13.8 | 3,484 |
| 9, 0.1.0 | `burst` | 1987392989 | 7.3 | 12,520 | 14.3 | 0.43 | 256 | 8,651 | 537 | 14.0 | 3,896 |
| 9, `29d4149` | `blip` | 3308465453 | 9.1 | 71 | 30.0 | 0.20 | 13 | 192 | 27 | 10.21 | 3,264 |
| 9, 0.1.0 | `blip` | 3535944748 | 12.7 | 713 | 30.1 | 0.21 | 83 | 236 | 99 | 11.17 | 3,548 |
| 9, `29d4149` | `burst` | 206052259 | 2.0 | 6,029 | 7.6 | 0.20 | 49 | 2,327 | 63 | 13.5 | 3,382 |
| 9, 0.1.0 | `burst` | 362681226 | 0.5 | 10,550 | 12.0 | 1.02 | 175 | 8,028 | 680 | 14.3 | 4,105 |
| 9, `29d4149` | `blip` | 4218251500 | 2.5 | 77 | 30.1 | 0.20 | 15 | 238 | 29 | 10.87 | 3,267 |
| 9, 0.1.0 | `blip` | 1446787051 | 2.6 | 963 | 30.4 | 0.20 | 100 | 301 | 135 | 11.97 | 3,604 |
| 9, `29d4149` | `burst` | 3132532686 | 0.6 | 5,767 | 7.2 | 0.20 | 43 | 2,195 | 55 | 13.2 | 3,320 |
| 9, 0.1.0 | `burst` | 2873669857 | 0.1 | 10,940 | 12.3 | 0.40 | 160 | 7,045 | 463 | 14.2 | 3,953 |
| 9, `29d4149` | `blip` | 2450588095 | 0.4 | 38 | 30.0 | 0.20 | 8.0 | 183 | 22 | 9.36 | 3,149 |
| 9, 0.1.0 | `blip` | 755761294 | 0.8 | 71 | 30.1 | 0.20 | 13 | 201 | 30 | 10.48 | 3,629 |
| 9, `29d4149` | `blip` | 2474021273 | 0.2 | 36 | 30.0 | 0.20 | 7.8 | 181 | 21 | 9.31 | 3,089 |
| 9, 0.1.0 | `blip` | 3952998299 | 0.8 | 70 | 30.0 | 0.20 | 12 | 192 | 30 | 10.64 | 3,588 |
| 9, `29d4149` | `steady --duration 30` | 2033506794 | 0.2 | | | | 9.0 | 63 | 38 | 6.0 | 3,123 |
| | `blip --instances 80000 --data-keys 1000000` | 2197903799 | 2.5 | 205 | 30.1 | 0.23 | 22 | 664 | 31 | 13.0 | 2,171 |
| | `blip-secure` | 3014569054 | 0.5 | 54 | 30.0 | 0.20 | 11 | 187 | 24 | 10.7 | 3,216 |
| | `blip --endpoints`, nothing on | 3461544514 | 1.1 | 109 | 30.0 | 0.20 | 24 | 181 | 29 | 9.5 | |
| | `blip-password --endpoints`, all on | 3641905319 | 2.2 | 63 | 30.0 | 0.20 | 11 | 192 | 26 | 10.3 | |
| | `power-cut --go-client 2` | 4074495478 | 1.6 | 1,335 | 30.0 | 3.19 | 3,523 | 295 | 34 | 10.2 | 3,311 |

Other programs wrote 148 MiB to the disk in `failover`, 146 in `blip-silent`, 178 in the second `blip` of `29d4149`, and at most 35 in the other runs that report it.
`raw --duration 1.5` ran once in the eighth sitting (seed 1223823907). With 1,000 clients it made 150,000 puts, 384,000 gets, 138,000 transactions and 700 hand-overs a second, and with one 891, 2,423, 940 and 481.

- **`bad-link`** had a ready p99 of 6.6 s in the second sitting, and has 16.9 s here on a quiet host, though the leader gave way in 2.5 s. Not traced.
- **`overload`** served 65% of a peak of 192,000 puts a second, and 86% in the surge. In the sixth sitting it served 96% of 179,000. This cluster's folder had been through eight workloads. Not traced.
- `steady` was slower than the seventh sitting's, whose global key took 104 ms against 173 for 0.1.0. Here it took 123 ms.
- For the pair with `--endpoints` I started the nodes, pinned as the drill would, and read CPU and steal from `/proc` for the blip's 30 s. The first run followed the load, and the second a restart.
  The second had passwords, `--audit-writes` on the config prefix, seven limits too high to be reached, and `top` in a loop, which succeeded 46 times of 46.
- Time ran out before `steady`, `blip-secure`, `blip` at 80,000 and `raw` could be alternated with 0.1.0, and before `slow-watchers`, `slow-commits` and a warm `catch-up`.

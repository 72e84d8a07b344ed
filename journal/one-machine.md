# The full-size drill after the redesign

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

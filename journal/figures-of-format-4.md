# Figures of 0.4.0

> Area: performance. Status: superseded. Result: Every run of 0.4.0 beside 0.3.0.

The published figures came from many builds, most of them two releases old. The leadership lags were measured with deferred grace, which [was then removed](bugs/leases/deferred-grace.md).
These runs replace them. [Performance](../docs/performance.md) has the commands and the medians.

Each sitting had a fresh virtual machine with 32 AMD EPYC vCPUs. The newer build's tools drove every server. 0.3.0 is `d0e4c37`.
Unless a section says otherwise, "0.4.0" is a release build of `674e22b1` with the patch of `2b4c1c65`, which removes deferred grace. It lacks the later fixes, such as those to takeovers, peer addresses and stopping.

## A fault at the peak

The runs are in order. Silent nodes had their packets dropped. Times to ready are in ms.

| Server | Client | Fault | Steal, % | Ready p50 | p99 | Slowest | Lag, s | Sessions lost |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | etcd's | `none` | 11.1 | 63.0 | 1571.3 | 1975.1 | 0.21 | 0 |
| 0.3.0 | etcd's | `kill-leader` | 1.1 | 26.8 | 1102.3 | 1866.6 | 1.49 | 0 |
| 0.3.0 | The Go module | `silent-leader` | 1.2 | 7.8 | 979.0 | 1155.5 | 2.19 | 0 |
| 0.4.0 | etcd's | `none` | 1.9 | 25.4 | 69.1 | 100.9 | 0.20 | 0 |
| 0.4.0 | etcd's | `kill-leader` | 0.3 | 23.7 | 89.7 | 240.2 | 1.50 | 0 |
| 0.4.0 | The Go module | `silent-leader` | 0.1 | 7.1 | 231.4 | 381.7 | 2.19 | 0 |
| 0.4.0 | The Go module | `silent-two` | 0.1 | 7.3 | 215.5 | 290.9 | 3.20 | 0 |
| 0.4.0 | Dial options | `silent-leader` | 0.3 | 25.7 | 358.5 | 1461.5 | 2.63 | 0 |
| 0.4.0 | Dial options | `silent-two` | 0.1 | 26.6 | 63.9 | 1218.7 | 4.10 | 0 |
| 0.4.0 | Dial options | `silent-follower` | 0.7 | 26.2 | 65.9 | 1219.5 | 1.58 | 0 |
| 0.3.0 | etcd's | `none` | 0.2 | 24.2 | 67.4 | 97.7 | 0.19 | 0 |
| 0.3.0 | etcd's | `kill-leader` | 0.1 | 28.4 | 324.9 | 499.6 | 1.52 | 0 |
| 0.3.0 | Dial options | `silent-leader` | 0.3 | 30.5 | 1194.5 | 2401.8 | 2.65 | 0 |
| 0.4.0 | etcd's | `none` | 0.3 | 23.6 | 67.9 | 108.8 | 0.20 | 0 |
| 0.4.0 | etcd's | `kill-leader` | 0.1 | 22.9 | 90.0 | 265.0 | 1.49 | 0 |
| 0.4.0 | The Go module | `silent-leader` | 0.7 | 7.6 | 233.6 | 377.3 | 2.19 | 0 |
| 0.4.0 | The Go module | `silent-two` | 0.2 | 7.5 | 215.9 | 295.7 | 3.19 | 0 |
| 0.4.0 | Dial options | `silent-leader` | 1.3 | 31.4 | 380.1 | 1421.1 | 2.64 | 0 |
| 0.4.0 | Dial options | `silent-two` | 0.1 | 26.5 | 62.8 | 1213.1 | 3.61 | 0 |
| 0.4.0 | etcd's | `silent-leader` | 0.1 | 24.2 | 363.4 | 15198.4 | 15.47 | **675, failed** |
| 0.3.0 | etcd's | `none` | 0.1 | 22.0 | 57.8 | 86.5 | 0.20 | 0 |
| 0.3.0 | etcd's | `kill-leader` | 0.1 | 24.6 | 432.1 | 1853.1 | 1.50 | 0 |
| 0.4.0 | etcd's | `none` | 0.4 | 22.7 | 62.5 | 93.7 | 0.19 | 0 |
| 0.4.0 | etcd's | `kill-leader` | 0.4 | 22.7 | 100.2 | 237.8 | 1.48 | 0 |
| 0.4.0 | The Go module | `silent-leader` | 0.1 | 6.9 | 233.3 | 370.6 | 2.18 | 0 |
| 0.4.0 | The Go module | `silent-two` | 0.1 | 7.6 | 216.2 | 295.1 | 3.18 | 0 |
| 0.4.0 | Dial options | `silent-leader` | 0.1 | 24.3 | 369.0 | 1232.0 | 2.63 | 0 |
| 0.4.0 | Dial options | `silent-two` | 0.1 | 25.8 | 61.5 | 1210.5 | 3.62 | 0 |
| 0.4.0 | etcd's | `power-cut` | 0.1 | 22.3 | 172.7 | 1024.4 | 2.31 | 0 |
| 0.4.0 | etcd's | `power-cut-dark` | 0.1 | 23.8 | 437.8 | 1023.0 | 2.64 | 0 |

Wherever both builds ran, their lags are the same. The quicker election still shows in the time to ready.

## The drill

The second sitting, in order. Every run passed all 15 checks. "Watched" is a blip through `scripts/bench-fleet.py`, which prints fewer figures. Times are in ms unless marked.

| Server | Workload | Steal, % | Cores | Ready p50 | p99 | All ready, s | Lag, s | Put p99 | Delivery p99 | Global key |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | blip | 16.3 | 10.5 | 65.3 | 217 | 30.1 | 0.23 | 31.1 | 635 | 585 |
| 0.3.0 | burst | 18.6 | 11.9 | 5407 | 11796 | 13.2 | 0.31 | 146 | 2720 | 3288 |
| 0.3.0 | steady | 0.9 | 5.36 |  |  |  |  | 8.1 | 64.8 | 107 |
| `cf7f7e2` | blip | 4.1 | 11.6 | 77.8 | 2327 | 30.1 | 0.35 | 254 | 305 | 913 |
| 0.4.0 | blip | 8.3 | 11.0 | 28.7 | 185 | 30.0 | 0.24 | 23.4 | 782 | 485 |
| 0.4.0 | burst | 7.6 | 13.2 | 4620 | 11207 | 12.5 | 0.29 | 140 | 2589 | 3096 |
| 0.4.0 | steady | 1.9 | 5.42 |  |  |  |  | 11.5 | 84.5 | 158 |
| 0.4.0 | watched | 4.0 | 9.57 | 23.2 | 74.8 |  | 0.20 |  |  |  |
| 0.3.0 | blip | 10.0 | 10.0 | 33.0 | 89.1 | 30.0 | 0.21 | 16.9 | 213 | 234 |
| 0.3.0 | burst | 9.3 | 13.3 | 3506 | 8847 | 10.3 | 0.23 | 77.8 | 2589 | 3577 |
| 0.3.0 | steady | 2.1 | 5.29 |  |  |  |  | 8.6 | 68.6 | 110 |
| `cf7f7e2` | blip | 2.9 | 11.7 | 75.8 | 2753 | 30.2 | 0.29 | 299 | 293 | 2146 |
| 0.4.0 | blip | 5.7 | 9.67 | 25.5 | 86.0 | 30.0 | 0.20 | 16.9 | 346 | 252 |
| 0.4.0 | burst | 7.0 | 13.4 | 3932 | 8847 | 10.3 | 0.30 | 49.9 | 2507 | 2776 |
| 0.4.0 | steady | 0.0 | 4.47 |  |  |  |  | 4.5 | 53.5 | 80.5 |
| 0.4.0 | watched | 0.1 | 9.15 | 26.5 | 83.5 |  | 0.23 |  |  |  |
| 0.3.0 | blip | 0.2 | 9.03 | 26.6 | 69.6 | 30.0 | 0.20 | 17.8 | 183 | 208 |
| 0.3.0 | burst | 0.0 | 13.8 | 3146 | 6193 | 7.42 | 0.20 | 46.8 | 2261 | 2563 |
| 0.3.0 | steady | 15.0 | 7.02 |  |  |  |  | 21.6 | 279 | 310 |
| `cf7f7e2` | blip | 3.7 | 11.7 | 97.8 | 3785 | 30.3 | 0.81 | 610 | 389 | 2489 |
| 0.4.0 | blip | 16.9 | 10.8 | 56.3 | 208 | 30.0 | 0.24 | 26.0 | 420 | 411 |
| 0.4.0 | burst | 1.0 | 13.8 | 3654 | 7733 | 8.92 | 0.23 | 111 | 2523 | 2802 |
| 0.4.0 | steady | 0.8 | 5.09 |  |  |  |  | 19.7 | 73.2 | 154 |
| 0.4.0 | watched | 0.1 | 9.51 | 18.7 | 45.6 |  | 0.23 |  |  |  |

For each of the two releases, the blip's p99 rises with steal. No unwatched blip of 0.4.0 had a quiet host, so these runs cannot show a small cost of watching, or a small regression.
In the two quiet bursts, 0.4.0 took 8.9 s and 0.3.0 took 7.4 s. That was not traced.

## 18,000 Go clients

Each of these followed a `steady` above, and passed. CPU time is in seconds: the nodes' is for both fleets, and the clients' is for the second.

| Server | Steal, % | Ready p50, ms | p99 | Lag, s | Calls timed out | Generator lag p99, ms | Nodes' CPU | Clients' CPU |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 8.6 | 46.8 | 2960 | 0.20 | 0 | 104 | 470 | 501 |
| 0.4.0 | 8.3 | 68.4 | 9051 | 0.23 | 3526 | 221 | 521 | 545 |
| 0.3.0 | 9.9 | 55.4 | 4221 | 0.20 | 0 | 139 | 473 | 497 |
| 0.4.0 | 0.0 | 23.6 | 859 | 0.17 | 0 | 38 | 455 | 485 |
| 0.3.0 | 9.8 | 65.6 | 9329 | 0.20 | 5056 | 227 | 493 | 550 |
| 0.4.0 | 3.0 | 47.9 | 5699 | 0.17 | 78 | 183 | 500 | 509 |

## Too few cores

This and the next section are the third sitting. Here 0.4.0 is `f210647e`, and neither build had link-time optimization. The host was quiet.

[The large runs](tenfold.md) had failed on hosts that withheld much of the CPU. Does 0.4.0 cope with that worse than 0.3.0?

```sh
taskset -c 6-31 tidewater drill blip --instances 40000 --replicas 10 --data-keys 20000 --give-up 25 --seed 7 \
  --cores-per-node 0 --server "taskset -c 0-5 BUILD serve"
```

| Server | Ready after 55 s | Never ready | Sessions lost | Puts not acknowledged | The whole run, s |
|---|---|---|---|---|---|
| 0.3.0 | 33,380 | 3,459 | 0 | 0 | 71 |
| 0.4.0 | 28,910 | 611 | 0 | 4 | 106 |
| 0.3.0 | 34,526 | 2,051 | 0 | 0 | 69 |
| 0.4.0 | 28,712 | 0 | 2 | 0 | 104 |
| 0.3.0 | 35,914 | 1,572 | 0 | 0 | 68 |
| 0.4.0 | 36,872 | 552 | 0 | 0 | 68 |

Six cores were too few for either build to reach the blip. Neither lost sessions on the scale of the large runs.
Two runs of 0.4.0 were slower and failed a check that 0.3.0 always passed, so a regression is not ruled out. Those two also ran longer, so their "never ready" is not comparable. The cause was not traced.

## The resolver, the player and the peers

- The resolver's three runs answered 170,771, 181,390 and 180,417 A queries a second, and 166,056, 165,228 and 166,657 SRV queries. None was lost. On a disturbed host, `68b8e21` had answered 44,000 and 65,000.
- The player ran once at each size, and passed. At 400,000 its ready p99 was 0.13 s and the last dead lease was 0.48 s late. At 1,000,000 they were 1.75 s and 11.5 s.
  Single runs of `0e531d1` on another machine had been faster: 0.07 and 0.25 s, and 0.63 and 10.2 s. Whether the build or the machine differs is not known.
- The three stores ran with `gauge -clusters -only client`. The output for one client's puts and gets was cut off by mistake, and the starts were not run.
  `0e531d1` had made 51,257 puts and 100,947 gets a second with 200 clients, 414 locks and 427 hand-overs. ZooKeeper beside it had made 20,872, 46,045, 350 and 613.

## A blip of 4,000

The fourth sitting had the third's builds, and under 0.1% of steal. The builds alternated, and every run passed.

| Server | Ready p99, ms | Cores | Lag, s |
|---|---|---|---|
| 0.3.0 | 21.2, 22.0, 21.8 | 3.64, 3.74, 3.70 | 0.19, 0.20, 0.20 |
| 0.4.0 | 19.5, 19.1, 19.7 | 3.12, 3.07, 3.09 | 0.20, 0.19, 0.19 |

Here the ranges do not overlap: 0.4.0 uses a sixth less CPU. Two more runs of the player at 400,000 had a ready p99 of 0.13 and 0.04 s, and were 0.32 and 0.25 s late.

## The blip again, after the later fixes

The question was whether the fixes to late writes, claims, private leases and grace cost anything. `a875dfaf` has them, but not the gate of format 5 or the changes for starved replicas.
Release builds, on a fresh machine, in order. Every run passed all 15 checks. Times are in ms unless marked. These rows replaced the blips above in the manual.

| Server | Steal, % | Cores | Ready p50 | p99 | p99 of the first second | Slowest | Lag, s | Put p99 | Delivery p99 |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 0.9 | 9.63 | 26.9 | 126 | 228 | 256 | 0.20 | 27.4 | 185 |
| `a875dfaf` | 4.7 | 10.9 | 26.2 | 66.6 | 201 | 301 | 0.23 | 11.9 | 336 |
| 0.3.0 | 0.7 | 10.1 | 23.7 | 50.4 | 201 | 226 | 0.20 | 10.3 | 184 |
| `a875dfaf` | 0.4 | 9.75 | 20.6 | 100 | 148 | 172 | 0.21 | 27.0 | 187 |
| 0.3.0 | 0.4 | 9.70 | 22.1 | 46.1 | 157 | 189 | 0.20 | 10.1 | 182 |
| `a875dfaf` | 1.5 | 9.78 | 25.6 | 87.6 | 155 | 184 | 0.20 | 22.9 | 200 |

No cost shows in CPU, the median or the lag. **The p99 was worse in two pairs of three, so a cost in the tail is not ruled out.** The three runs with the highest ready p99 are the three whose
put p99 is over 20 ms, and each had at least three seconds with a ready p99 over 100 ms. One of them is 0.3.0's. Those seconds were not traced.

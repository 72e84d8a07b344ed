# What the fixes of format 6 cost

> Area: performance. Status: superseded. Result: A contended lock passes on 29% less often, and the ready p99 after a blackout doubles. [Hails](hails.md) have since shortened the hand-over.

**A contended lock is handed over 29% less often, and after a blackout the ready p99 is twice as long.** Blips and failovers show no clear cost.

`bc9ab468` (0.4.0) and `16f04d25` ran alternately, three times each, on loopback on 32 otherwise idle AMD EPYC vCPUs.
[Performance](figures-published-with-0.5.0.md#050-beside-040) has the build and the command. All six runs passed every check, and lost no live session.

| Workload | Figure, runs in order | `bc9ab468` | `16f04d25` |
|---|---|---|---|
| `blip` | Ready p50, ms | 19.7, 18.4, 18.8 | 19.2, 19.1, 19.2 |
| | Ready p99, ms | 36, 32, 31 | 33, 32, 35 |
| | Leadership lag, s | 0.23, 0.20, 0.22 | 0.20, 0.21, 0.22 |
| | Put p99, ms | 7.2, 6.5, 6.4 | 6.9, 6.7, 7.0 |
| | Event delivery p99, ms | 187, 187, 188 | 189, 188, 193 |
| | Cores, all nodes | 10.0, 9.7, 9.8 | 10.0, 9.8, 9.9 |
| | Steal, % | 0.4, 0.2, 0.2 | 0.2, 0.1, 0.1 |
| `failover` | Ready p50, ms | 20.9, 21.1, 20.4 | 21.0, 21.5, 19.8 |
| | Ready p99, ms | 91, 91, 90 | 87, 90, 83 |
| | Leadership lag, s | 1.51, 1.52, 1.51 | 1.51, 1.52, 1.50 |
| | Writes resumed, s | 0.06, 0.06, 0.06 | 0.06, 0.05, 0.05 |
| | Put p99, ms | 7.9, 8.2, 8.1 | 8.3, 8.5, 7.6 |
| | Event delivery p99, ms | 309, 293, 291 | **342, 336**, 264 |
| | Steal, % | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.0 |
| `blackout` | Serving after the restart, s | 0.23, 0.25, 0.21 | **0.39, 0.36, 0.38** |
| | Ready p50, ms | 19.8, 18.8, 18.7 | 19.1, 18.9, 21.4 |
| | Ready p99, ms | 166, 110, 94 | **220, 194, 226** |
| | All ready after the restart, s | 30.02, 30.02, 30.02 | 30.02, 30.02, 30.02 |
| | Leaders back after the restart, s | 8.36, 8.41, 8.29 | 8.34, 8.31, 8.37 |
| | Leadership lag, s | 1.36, 1.43, 1.31 | 1.37, 1.32, 1.40 |
| | Put p99, with the outage of 1 s, ms | 1,229, 1,204, 1,221 | 1,262, 1,237, 1,253 |
| | Steal, % | 0.4, 0.2, 0.2 | 0.2, 0.2, 1.1 |
| `raw`, 20 clients | Lock hand-overs a second | 557, 617, 607 | **427, 429, 437** |
| | Puts a second | 10,770, 10,389, 10,712 | 10,485, 10,192, 10,208 |
| | Gets a second | 28,687, 29,383, 29,467 | 29,431, 27,583, 28,115 |
| | Transactions a second | 10,555, 10,802, 11,057 | 11,135, 10,649, 10,741 |
| `raw`, one client | Locks a second | 416, 427, 413 | **401, 381, 390** |
| | Puts a second | 807, 848, 925 | 798, 859, 864 |
| | Gets a second | 2,999, 3,171, 3,093 | **2,898, 2,911, 2,931** |
| | Transactions a second | 859, 879, 886 | 877, 821, 857 |

No fix was timed by itself, so the causes are inferred.

- Contended hand-overs probably fell through [the loss of the early claim](bugs/leases/abandoned-waiters.md).
- After a blackout the nodes serve 0.15 s later, which fits [a restarted member's hold of 0.2 s](bugs/backup/old-majority-before-the-call.md). The instances that are due by then wait for it.
  The last instance is ready no later, but the ramp of 30 s sets that time.
- One client's locks and gets fell by 6% at the median, and every run is below the release's worst. The cause was not traced.
- Event delivery in a failover was 15% slower at the median, but the best run of the six was also the new build's.

The store had 100,000 keys and not 2,000,000, each figure of `raw` covers 1.5 s, and the blackout left the page cache intact.
Later commits were not measured. Some of them change the gate for writes and a node's slack.

## An earlier commit

The same command without `blackout`, on a busier host. All six runs passed every check, and lost no live session.

| Figure, runs in order | `bc9ab468` | `9ccfa877` |
|---|---|---|
| `blip`: ready p99, ms (steal, %) | 33 (0.2), 94 (7.7), 63 (4.5) | 51 (1.5), **319** (7.7), 32 (0.2) |
| `blip`: leadership lag, s | 0.20, 0.21, 0.21 | 0.20, 0.22, 0.20 |
| `failover`: ready p99, ms (steal, %) | 138 (2.5), 119 (2.8), 105 (2.6) | 84 (0.1), 99 (0.5), 95 (0.2) |
| `failover`: leadership lag, s | 1.52, 1.50, 1.50 | 1.50, 1.50, 1.53 |
| 20 clients, hand-overs a second | 596, 535, 519 | **439, 388, 423** |
| One client, locks a second | 403, 303, 371 | 409, 369, 385 |

The blip of 319 ms had the same steal as the release's 94 ms. The later runs had almost none, so a cost on a busy host is still not ruled out.

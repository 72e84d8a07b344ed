# What the fixes cost

> Area: performance. Status: current. Result: Measures the sum of the fixes since `76c9deb`.

Each bug's file says what its fix should cost. This one measures their sum, against `76c9deb`.

A virtual machine with 32 AMD EPYC vCPUs ran nothing else, but shared its host. Both were release builds. The newer build's drill drove
both, alternately, three times each:

```sh
tidewater drill blip failover raw --instances 40000 --give-up 30 --warm-up 12 --duration 1.5 --seed 7 --server "BUILD serve"
```

Every run passed every check.

| Workload | Figure | `76c9deb` | `b6503bc` |
|---|---|---|---|
| `blip` | Steal, % | 4.5, 0.2, 15.7 | 1.7, 0.4, 0.2 |
| | Ready p99, ms | 60, 79, 213 | 67, 43, 69 |
| | Put p99, ms | 12, 19, 33 | 17, 9, 16 |
| | Global key, ms | 216, 216, 335 | 355, 214, 201 |
| | Cores | 10.3, 9.2, 10.6 | 9.5, 9.7, 9.3 |
| | Largest node, MiB | 3,183, 3,201, 3,168 | 3,222, 3,156, 3,173 |
| `failover` | Steal, % | 0.2, 0.4, 5.0 | 0.1, 0.1, 0.2 |
| | Ready p99, ms | 362, 367, 414 | 377, 367, 362 |
| | Writes resume, s | 0.30, 0.31, 0.30 | 0.30, 0.31, 0.30 |
| | Leadership lag, s | 1.50, 1.50, 1.51 | 1.51, 1.51, 1.50 |
| `raw`, one client | Puts a second | 981, 920, 810 | 809, 891, 794 |
| `raw`, 1,000 clients | Puts, in thousands | 138, 151, 137 | 137, 147, 142 |
| | Gets, in thousands | 373, 387, 362 | 379, 393, 385 |
| | Transactions, in thousands | 136, 136, 132 | 128, 131, 141 |
| | Lock hand-overs | 702, 734, 737 | 635, 665, 615 |

Lock hand-overs fell by 13%, and every run is below the older build's worst. One client's puts fell by 12% at the median, with ranges that
overlap. Neither was traced; both wait on one sync after another, and a sync of the log now writes at least 4 KiB. The rest is within the
noise, and the older build's host was the more disturbed, so no gain is shown.

These runs leave out authentication, a sole voter, and the client libraries, where the fixes should cost the most.

## Later builds

Without LTO, and with `blip failover` only. Every run passed every check. [The published table](figures-of-earlier-builds.md#the-cost-of-format-3) has `94c511e`.

| p99, ms | `76c9deb` | `7e22e0e` |
|---|---|---|
| `blip`, ready | 67, 135, 93 | 162 (16% of steal), 69, 85 |
| `failover`, ready | 389, 379, 401 | 459, 436, 414 |
| `failover`, event delivery | 315, 291, 346 | 721, 403, 385 |

That failover was worse in every run. With `94c511e` the time to be ready was level again, and events were still later in quiet runs. Neither was traced.

# Past saturation, and on one machine, after admission, placement and longer leases

> Area: overload. Status: current. Result: Goodput holds to four times capacity and our clients lose few sessions. Ten times capacity still collapses, and etcd's client still loses sessions on weak links.

## Past saturation

`scripts/bench-saturation.py`, `25792395` and `f00929e1` alternately, three runs each with seed 1, without link-time optimization. Eight cases ran at once on a quiet machine, on four cores each.
Each build had its own Go module. **Both had the new drill,** whose newcomers back off, so no difference below is the drill's. A later change to what counts as strain is not in these runs.

| Case | Figure | `25792395` | New | Target |
|---|---|---|---|---|
| `load-x1` | Starts a second | 78, 78, 77 | 84, 85, 82 | |
| `load-x2` | | 44, 48, 46 | 73, 73, 73 | 67: met |
| `load-x4` | | 25, 25, 23 | 69, 65, 61 | 67: **missed** twice |
| `load-x10` | | 4.1, 3.8, 3.5 | 6.0; two runs were stopped after 150 s with no report | 67: **missed** |
| | Sessions lost | 284, 369, 274 | 262 | |
| `weak-three:drill` | Sessions lost | 0 | 0 | Met |
| `weak-three:etcd` | Of 1,200 | 294, 343, 288 | 127, 135, 102 | Under 24: **missed** |
| `weak-three:module` | None lost; ready p99 | 0.58, 0.46, 0.46 s | **1.05, 0.61, 0.72 s** | |
| `weak-all:drill` | Of 2,400 | 2,259, 2,394, 2,197 | 172, 0, 0. It never regained its pace | None: **missed** once |
| `weak-all:etcd` | Of 1,200 | 117, 1,064, 279 | 37, 145, 26 | Under 24: **missed** |
| `weak-all:module` | Of 1,200 | 900, 905, 895 | 0, 2, 20 | |
| `crowd:etcd` | Starts a second; lost | 30 to 31; 1, 0, 0 | 31 to 33; 0 | |
| `crowd:module` | The same | 25 to 30; 142, 13, 201 | 83 to 86; 0 | Met |
| `crowd:options` | The same | 17 to 19; 17, 36, 5 | 34 to 36; 0, 0, 2 | None lost: **missed** once |
| `recovery:etcd` | Until full pace; lost | 16, 14, 14 s; 4, 2, 1 | 4, 0, 3 s; 3, 1, 0 | 3 s: **missed** once |
| `silent-two:module` | Ready p99 | Never, and the generator may have been the limit | 1.02, 1.19, 1.24 s | 1 s: **missed** |
| `single-cores` | Ready p99; none lost | 41, 35, 26 s | 11, 12, 3.4 s | Met, in the scale model |

## On one machine

The new drill against both servers, alternately, with 40,000 instances, 100,000 keys and five nodes of 3 cores. The new server is `c11caf0c`.

| Three runs each | `25792395` | New | New, with `Attach` and patient views |
|---|---|---|---|
| `blip`: ready p99 | 37.9, 32.6, 32.8 ms | 36.1, 38.9, 36.4 ms | 10.1, 9.5, 9.6 ms |
| Cores | 10.3, 10.0, 9.9 | 10.2, 10.5, 10.2 | 5.6, 5.3, 5.3 |
| Writes to an instance | 103 | 103 | 14 |
| Event delivery p99 | 194, 190, 187 ms | 189, 196, 189 ms | 2.65 s, as asked for |
| `burst`: all ready | 11.5, 12.0, 9.4 s | 11.0, 11.3, 8.9 s | 5.9, 5.3, 5.1 s |
| Event delivery p99 | 2.5 to 2.6 s | 2.6 s | 5.9 to 6.5 s |
| Hand-overs a second, 20 clients | 422, 372, 422 | 595, 689, 764 | |
| One client: puts; gets | 829, 775, 973; 2,617, 2,596, 2,965 | 803, 819, 948; 2,465, 2,779, 3,017 | |

Events in a blip are as prompt as in 0.5.0 again. The stock start gains nothing on loopback, where no link queues and rounds are hardly paced. Its p99 may be a tenth worse.

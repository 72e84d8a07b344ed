# Figures of 0.4.0

The published figures came from many builds, most of them two releases old. The leadership lags were measured with deferred grace, which [was then removed](bug-deferred-grace.md).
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

# Full-size runs of format 4

> Area: performance. Status: superseded. Result: Full-size runs of the changes between 0.3.0 and 0.4.0.

Most changes since `d0e4c37` had been measured only at small sizes. These runs are on a virtual machine with 32 AMD EPYC vCPUs, without LTO.

## The blip

The drill of `68b8e21` drove both builds, with `--instances 40000 --give-up 30 --warm-up 12 --seed 7`. The runs are in order, and each passed all 15 checks. Times are in ms.

| Server | Steal, % | Ready p50 | Ready p99 | Cores | Put p99 | Delivery p99 | Global key |
|---|---|---|---|---|---|---|---|
| `d0e4c37` | 15.9 | 46.6 | 1,638 | 11.0 | 111 | 676 | 1,205 |
| `68b8e21` | 0.4 | 23.0 | 101 | 10.2 | 27 | 196 | 243 |
| `68b8e21`, with `fleet --watch` | 0.3 | 22.1 | 47 | 10.6 | 10 | 198 | 257 |
| `d0e4c37` | 0.2 | 24.2 | 328 | 10.0 | 133 | 208 | 323 |
| `68b8e21` | 1.2 | 23.8 | 469 | 10.2 | 150 | 218 | 222 |
| `68b8e21`, with `fleet --watch` | 0.4 | 22.5 | 322 | 10.3 | 147 | 195 | 232 |
| `d0e4c37` | 0.2 | 25.5 | 643 | 10.0 | 152 | 199 | 223 |
| `68b8e21` | 3.0 | 26.5 | 169 | 10.8 | 72 | 213 | 234 |

They show no gain. Both builds had isolated slow seconds in the first 16 s, also with little steal, and those set the p99.
Puts were slow in the same runs, so the shared disk is a suspect. It was not traced.

## The rest

- [The resolver](figures-published-with-0.5.0.md#the-resolver) ran once alone and once in a blip. Alone it ran first, on a disturbed host, and took 20 µs of CPU a query.
  An earlier run on another machine answered more: 105,000 A and 88,000 SRV queries a second. The blip had a ready p99 of 47 ms; the script does not print its checks. CoreDNS was not run.
- [The player](figures-published-with-0.5.0.md#the-player) and [the comparison with ZooKeeper](figures-published-with-0.5.0.md#beside-zookeeper) have their runs on their pages, or in [the later figures](figures-of-format-4.md) where those replaced them. The slower lock hand-over was not traced.

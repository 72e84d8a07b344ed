# What limits hand-overs and 200 clients

> Area: consensus. Status: current. Result: The targets beside ZooKeeper are missed. Half of the CPU is the kernel's, and no function of ours has over 1.5%.

`gauge -clusters -node-cores 0`, with both stores and the client on the same four cores of a machine at a load of 200. Medians of three turns. **The rates say little; the CPU and the counts say more.**
The shares are from 2.5 s of `perf` on the five nodes.

| | Times ZooKeeper's rate | Target | Servers' CPU for each, µs; ZooKeeper's | Kernel | Consensus threads; shards |
|---|---|---|---|---|---|
| 200 clients: puts | 1.4 | 4 | 389; 943 | 50% | 48%; 34% |
| 200 clients: current gets | 1.7 | 4 | 202; 543 | 51% | 45%; 52% |
| Hand-overs by etcd's `Mutex` | 0.9 | 1 | 8,600; 10,100 | 55% | 65%; 27% |
| By the Go module | 0.8 | 2 | 11,800; 10,500 | 54% | 69%; 23% |
| By the Lock call | 1.2 | | 6,800; 9,200 | | |

## What stands in the way

- **200 clients.** A call costs 2.4 to 2.7 times less CPU than ZooKeeper's. Four times needs a third of it gone, which is about three quarters of all our own code's share, or of the consensus threads'.
  Only fewer, fuller rounds could give that, and [spacing them](rounds-by-the-trip.md#not-built) slows clients that wait for their answers.
- **`Mutex`** made one transaction, one watch, one deletion and three reads for each hand-over. Two of those reads stand between a release and the next holder, and each must be confirmed by a majority.
  Skipping that takes trust in clocks.
- **The Go module** has one such read, after its watch's event. Waiting in one call at the node would save a trip of the client, and often the confirmation. By the Lock call's figure, that would reach about 1.2 times, not 2. It was not built.

Consensus CPU in `steady`, and K24 at a higher rate of hand-overs, were not measured again. [Rounds](rounds-by-the-trip.md#not-built) and [hails](hails.md#k24) have what is known.

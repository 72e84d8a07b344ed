# Where a put's time goes on separate machines

> Area: performance. Status: current. Result: A put waits in the network's queue, three times over, and not for the disk.

**The question, written before the machines were borrowed.** In a blip of 40,000 real Go clients on five voters of 4 cores, with disks
of 125 MiB/s and 3,000 operations a second, a put takes 47 to 61 ms at the median. Two round trips and a capped sync should take 9.
Which stage has the rest: syncs that wait behind checkpoints and history, shards that wait for a core, or the network? One machine cannot
say, since its loopback has no tunnel and its cores are not withheld. The smallest cluster that shows it is the main job's: 5 voters and 20 fleet machines.

## Method

`25792395` without link-time optimization, with [put-trace.patch](patches/put-trace.patch), which times each stage on the node that it runs on.
`gofleet` played the blip under mutual TLS with 2 GB stored. A stage's figure is the median of its medians for each second of the second fleet's ramp, and a range covers
the four followers. Single runs, in the order of the columns. The hosts withheld 0.15 to 1.6 of a voter's 4 cores, and the first leader was one of the worst off.

## The stages

| Milliseconds | etcd's client | The module | The module, disks not capped |
|---|---|---|---|
| **A put, from its handler's start to its end, at a follower** | **105 to 118** | **80 to 106** | **40 to 57** |
| Waiting for write credit | 0.5 to 1.1 | 0.2 to 1.0 | 0.2 to 0.9 |
| From the shard to a consensus thread | 0.1 at most | 0 | 0 |
| From the shard until applied | 78 to 93 | 74 to 91 | 33 to 42 |
| Of that, from the leader's append to its commit | 35 | 35 | 15 |
| Of that, a follower's write and sync, with its wait | 1.2 to 5.7 | 1.2 to 4.8 | 1.0 to 1.7 |
| Waiting for apply, and apply | 2 | 2 | 1.5 |
| From apply until the shard takes the reply | 8 to 18 | 3 to 10 | 2 to 7 |
| *A ping from the leader to a peer* | *34* | *34* | *15* |
| *The same on an idle cluster* | *2.5* | | |

**The leader's commit takes what a ping takes.** A follower's put is two such trips, and its client's own makes three. The disk is 2 to 5% of it.
The third column is quicker because the leadership had moved to a better machine: its ping halved, and its syncs gained about 1 ms.

**My first guess was wrong.** A sync takes several of the disk's operations, so I expected 3,000 a second to be used up by the log alone, with checkpoints queueing behind it.
A capped voter made 380 to 960 writes and 130 to 320 flushes a second, and wrote 17 to 25 MB/s. The [disk's budget](disk-budget.md) works, and the log needs no further priority.

## Whose queue it is

A separate program timed UDP round trips between the voters, during the first fleet of another run with etcd's client.

| Median, ms | Idle | Loaded |
|---|---|---|
| Ordinary packets | 2.4 to 2.6 | 39 to 102 |
| With `SO_PRIORITY` 6 and the low-delay type of service | 2.3 to 2.6 | 40 to 105 |
| Lateness of that program's own timer | 0.2 | 0.2 |

So the node's threads do not cause it. The interfaces' own queues held 2 to 17 packets on average, so it stands further on, in the tunnel, where **marking
consensus packets does nothing.** I did not build that.

The queue follows the packets that the voters send. These are all 303 seconds of the three runs, grouped by the voters' mean:

| Packets a second from a voter | Seconds | MB/s | Ping | Sync | Shard's wait | Put |
|---|---|---|---|---|---|---|
| 5,000 to 10,000 | 4 | 15 | 3.1 ms | 1.2 | 0.7 | **13** |
| To 15,000 | 32 | 14 | 5.6 | 1.7 | 1.0 | 21 |
| To 20,000 | 67 | 26 | 14 | 2.4 | 4.4 | 49 |
| To 25,000 | 97 | 31 | 20 | 2.2 | 8.9 | 74 |
| To 30,000 | 62 | 36 | 24 | 2.1 | 12 | 85 |
| More | 41 | 16 | 70 | 3.4 | 18 | 189 |

Bytes matter too, but the worst seconds had few of them. From 30 to over 50 MB/s the ping stays at 23 to 27 ms. That level is probably ours: the
window of starts shrinks only once 20 ms stands on the link, so the node holds the queue there.

## The blip itself

| Second fleet | etcd's client | The module | The module, not capped |
|---|---|---|---|
| All ready, against 30 s of arrivals | 34.4 s | 59.3 s | 31.3 s |
| Ready p50; p99 of the median fleet machine | 2.4; 12.6 s | 0.38; 12.4 s | 0.54; 8.5 s |
| A voter's shards ran; waited for a core | 0.8 to 1.4; 2.1 to 2.3 cores | 0.8 to 1.1; 1.8 to 2.4 | 0.9 to 1.0; 1.9 to 2.5 |
| Consensus and apply ran | 0.24 to 0.32 | 0.29 to 0.39 | 0.32 to 0.45 |
| The rest of the machine, mostly the tunnel | 0.6 to 1.3 | 0.9 to 1.4 | 1.4 to 1.7 |
| Connections closed under their clients | | 6,810 | 2,267 |

The third run failed: 3,593 of its first fleet never got ready, and 2 lost their sessions. It began seconds after the run before it, whose leases were still expiring.

## What follows

- A put of 15 ms needs a voter to send about 10,000 packets a second, which is a third to a half of today's. Events that ride on renewals are the largest cut that is known.
- Admission must aim at a queue of a few milliseconds, not 20. Each millisecond that stands there costs a put three, and a stock start about 27.
- The leader's link is on every commit's path twice, so it should carry the fewest clients, and a slow machine should not lead.
- Making 350 to 470 entries a second gains nothing while a trip takes 15 to 35 ms. Each costs the leader at least eight packets, in and out. Rounds should be paced by the trip.
- Nothing needs doing for the disk.

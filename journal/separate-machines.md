# Separate machines, and how far from ten times the fleet

> Area: performance. Status: superseded. Result: The targets for 40,000 and for 400,000 instances were both missed. [The restart with one window](the-restart-with-one-window-and-attach.md) and [edges](tenfold-on-edges.md) have later runs.

The goals were ready p99 of 100 ms for 40,000 instances on five voters, and 250 ms for 400,000 with
replicas. **Neither was met:** they took 250 ms and 16.6 s. The first is the five links, and ten replicas bring it
to 98 ms. The second is one apply thread. The last run at every size passed every check, which took
three rounds of fixes. `docs/performance.md` has those runs. This is the rest, failures included. Every
figure is a single run, with 200,000 data keys unless it says otherwise.

## The machines

Machines were scarce. In the second sitting there were at most 130, with 366 cores: five voters and a coordinator of 4 cores, 58 one-core
generators where 200 were planned, and 61 machines of 4 cores and five of 8 for replicas and more
generators. The last sitting had 206 machines with 624 cores, of which 100 two-core machines ran
the generators. Its runs at 40,000 had 20 of those.

Their network is a tunnel whose two threads run at a high priority on the machine's own cores. A loaded
voter spent 1.1 to 1.3 cores in the server and 1.3 to 1.5 in everything else, and the five never got more
than about 3.4 of their 4 cores.

## Power cuts

The released build, `1ae0ada`, with a checkpoint every 500 writes and 10 MB of unchanging data so that
deltas form. All five voters lost power, and their unsynced writes, 28 times in 165 s under the fault
test's load: 442,268 calls and some 600 checkpoints on each node. Every promise held, no node rejected a
checkpoint or repaired anything, and the longest time without a write was 1.49 s. That confirms `75ffb76`.

## Bottleneck 1: small packets

In the first sitting, 40,000 on the voters lost thousands of sessions in three runs, until `488730e` made
admission follow renewals; it then passed at 9.6 s, and 13.4 s with 2 GB. Two 8-core generators were a
wrong guess, since the network's limit is for each machine. On 20 replicas 40,000 took 3.5 s, and 100,000
did not come up in two tries.

I had put the 3.5 s down to the replicas' links, which at 2,000 instances each was suspicious. The code
showed the cause: each *shard* could make 16,000 early writes a second however few clients it had. More
replicas therefore meant more packets for the same events, to generators of one core. Once new watchers
shrank that allowance (`082ddc3`), 40,000 on 12 replicas took 401 ms, and neither replicas nor generators
were full. I did not run the old build on these machines to isolate it.

[full-network.md](full-network.md) has the packets by kind, and what the node now does when its own link is
full. That includes four failed runs on the voters: 168 sessions lost in a burst, and with two voters cut
off, 144 instances late, then 38 sessions lost, and after one pass a collapse, which [collapse.md](collapse.md) traces and ends.

## Bottleneck 2: bytes

With the packets halved, five voters still needed 1.2 to 2.5 s. Each sent 44 MB/s on average and about
75 at the end of the ramp, where the tunnel queues. These are the lists and events that the clients asked
for, so only more nodes help.

## Bottleneck 3: a second tier that was not one

At 150,000, with 15 of 30 replicas pointed at the other 15, followers sent up to 85 MB/s. A replica chose a
member before it knew who was at its sources' URLs, and stayed. The tests and the simulator both name
the sources before the first poll, so neither could see it. Fixed in `df28939`, with a story that fails
without it. The choice is still random, so one follower can feed three times as many as another.

## Bottleneck 4: apply, in the expiry

| Instances | Replicas | Ready p99 | Leadership lag | |
|---|---|---|---|---|
| 80,000, two runs | 19 | 1,860; 3,064 ms | 2.91; 2.28 s | The second under `perf` |
| 100,000 | 19 | 7,471 ms | 13.1 s | |
| 100,000 | 25 | 3,736 ms | 5.77 s | With a failover: 3,326 ms, 5.18 s |
| 150,000 | 30 | 8,651 ms | 8.46 s | |
| 200,000 | 27 | 46,924 ms | 52.5 s | **314 live sessions lost** |
| 200,000 | 38 | 27,132 ms | 12.7 s | |
| 200,000 | 48 | 29,229 ms | 13.1 s | With a failover: **2 live sessions lost** |

Ten more replicas changed nothing. At 100,000 the slow instances are those due 5 to 12 s into the blip,
when the replicas' links show no queue. There the apply thread ran 70% of the time and waited for a core
27%, so the state's lock was not the cause, as I had guessed. Two thirds of its profile is searching the key
tree, `memcmp` and `memmove`. At 200,000 even the voters, which held only the background puts, lagged by
1.4 s, and the slowest replica that I looked at lagged by 5.7 s.

A lagging node holds the lease clock for up to 3 s, which pauses the expiry and shows as leadership lag. When
that is spent, the expiry resumes, replicas fall 3 s behind and stop serving, and their clients move to
others in the same state. I take that to be how the sessions were lost, but did not trace one. So past 150,000,
load alone could cost a live session.

**What failed.** The tree's floors were whole keys, on the heap when over 32 bytes. Shortest separators
(`974229e`) should have saved a cache miss at each step. Expiring one lease of 400,000 took 8.25 and 8.21 µs
before, and 7.57 and 9.68 after. It was removed.

**What worked** was [a cheaper expiry](apply.md), and [a lease clock that slows to apply's pace](lease-clock-under-load.md).
Deleting each lease's keys on several threads needs a tree that several can write, and was not built.

| `blip` | At `269de7f`: ready p99; lag | After both | Build, and hosts |
|---|---|---|---|
| 10,000 | 174 ms; 0.22 s | 344 ms; 0.25 s | `2defe65`, crowded |
| | | 76 ms; 0.21 s | `c49f583`, calm |
| 40,000 | 449 ms; 0.28 s | 856 ms; 0.31 s | `2defe65`, crowded |
| | | 98 ms; 0.23 s | `c49f583`, calm |
| 100,000 | 2,556 ms; 2.44 s | 2,490 ms; 2.45 s | `9390ac3`, crowded |
| 200,000 | 29,229 ms; 13.1 s | 473 ms; 0.64 s | `9390ac3`, calm |
| 200,000 with a failover | 37,487 ms; 44.0 s; 2 sessions lost | 2,097 ms; 4.08 s | `9390ac3`, calm |
| 400,000, with 2 GB | | 16,581 ms; 28.9 s | `9390ac3`, calm |

**The columns are not a fair comparison.** Each sitting had other machines. The crowded hosts withheld a
quarter of the time, and the calm ones almost none, which is probably why the first two sizes differ by a factor of
four to nine. So I cannot say how much of the gain at 200,000 is the code's. The runs on the voters alone are
likewise `2defe65` when crowded and `c49f583` when calm.

## Bottleneck 5: new replicas, all at once

One run of 200,000 on crowded hosts (`ca72a89`) **lost 5,369 live sessions in its warm-up.** Three things were
wrong together. Its hundred one-core generators were saturated, so renewals were late to leave. Steady apply
took half to five sixths of a core. And I had just added replicas to a cluster with history, and they were all
fetching it, at 200 to 380 MB/s from each voter. A node now lends history to one caller at a time. I did not
separate the three. The later runs had twice the generators' cores and started empty, so that fix is not shown
at this size.

## Bottleneck 6: the slowest three of a hundred

At 400,000 the median replica never lagged by more than 60 ms. Three lagged by 1 to 2.5 s for twenty seconds,
apparently on slower processors. Apply ran for 0.6 to 0.8 of the time and waited for a core for the rest. They did
two kinds of harm:

- The clock ran for them, at its floor of a third of the others' pace, so the expiry took 16 s.
- They let in two clients a second on each shard, of the 133 that arrived, and kept the rest in line for up to 29 s
  while 97 replicas had room. That is the p99, and probably the leadership lag beyond 14 s.

For the second, a node that lags by 0.5 s now gives waiting clients the same appointments as a full link does.
They come back to another node. The risk is that every node lags, and clients are sent round for nothing.
To try both, a local patch kept some replicas 1.5 s behind. These are single runs on a busy machine.

| | Waiting in line | Appointments 8 ms apart (`c912e97`) | 2 ms apart; kept |
|---|---|---|---|
| One of four lags through a blip of 2,000: ready p99 | 14.9 s | 8.6 s | |
| Both of two lag for 7 s, as 6,000 start in 6 s: all ready | 8.35 s | 11.9 s | 8.55 s |

Those that the slow node does let in still pay its lag on every round trip, which is the 8.6 s.

There was not enough machine time left to repeat 400,000 with it, or to try a fault at that size. A third of
what the size did cost went on a coordinator that waited in silence for one generator of 200, which had met a
full backlog of 128 while the data was loaded (`4ac6da3`).

## What would limit 4,000,000

From `cargo bench -p tidewater-node` on a quiet machine: 15 µs to start an instance, 0.9 µs to renew,
5.4 µs to expire one, and 2.1 µs for a background put. At 400,000 the median replica took about what that
predicts when steady (0.21 of a core) and in the ramp (0.36), and the slowest took two thirds more.
Clients scale out, to some 500 or 1,000 replicas in three tiers. What does not is whatever every node must do.

| Every node | 40,000 | 400,000 | 4,000,000 |
|---|---|---|---|
| Cores of apply, for renewals and background puts | 0.02 | 0.20 | 2.0 |
| And for starts, over 30 s | 0.02 | 0.20 | 2.0 |
| And for the expiry, over 2.7 s | 0.08 | 0.80 | 8.0 |
| Log, as measured | 2.7 MB/s | 24 MB/s | 240 MB/s |
| The leader sends | 11 MB/s | 96 MB/s | 1 GB/s |
| Leased keys in memory | 160,000 | 1,600,000 | 16,000,000 |

1. **Apply goes first.** 400,000 needs about 1.2 cores of one thread during the expiry, so even a quick
   machine must slow the clock. 4,000,000 could not even idle.
2. **History and checkpoints.** At 100,000 they took another 0.5 and 0.3 of a core in the expiry, and they
   grow in proportion. 240 MB/s, synced and then written again, is a terabyte an hour.
3. **The leader's link** would fill 10 Gbit/s, unless it fed two followers and they the rest.
4. **Matching.** Every shard of every replica looks at every change, whether or not its clients care.

More replicas help none of these. The way on is to stop giving every node everything: renewals kept out
of the replicas' logs, replicas that follow only some prefixes, and then several groups, which gives up
the one order of revisions.

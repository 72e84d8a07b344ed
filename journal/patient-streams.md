# Events that ride on renewals

> Area: watches. Status: current. Result: An event waits for a renewal's answer if its client asks, or while CPU or link is short. That halves an instance's writes and packets in a blip.

**Problem.** On separate machines a put's time is the network's queue, which packets fill. An instance of a blip cost
about 90 socket writes, and over half of them carried events. 0.5.0 held ranges for up to 1 s when CPU was short. But a
connection left that line as soon as any single key changed, and an instance's hot config keys do so 2.5 times a second.
Holding only ranges for 3 s had saved 9%.

## The rule

The lines for ranges and for single keys became lines for what can wait and what cannot. `busy_hold` went.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Which key is global? A stock client does not say | One that has been quiet for 3 s. But a switch that is flipped back at once would wait | One with nine tenths of the largest audience on the shard. The hottest config key has about 69% |
| Which change releases a lock? | A deletion. But a watch that a put has queued is not looked at again | Any change to a single key that is leased or deleted, and whatever a Lock, Election or Turn call waits for |
| Who waits long? | Only connections that renew. On separate machines etcd's client with two endpoints then sent 29,000 packets a second from each voter, against 28,500 before, while the module went from 23,000 to 16,000. Probably half of them renew on their other node | Also any connection with over four watches, while over 128 wait. **Not yet run on separate machines** |
| From what queue on the link? | In proportion up to 20 ms, as before. A put then takes 74 ms | In full from 6 ms |

A held watch is a cursor, as before. Rights are checked before each write. Watches that wait for a renewal do not count as lagging.

## Figures

One node on one core, and 2,000 instances of the drill that start over 22 s. Counts are for an instance, over the 24 s after
the blip: the shard's send calls, and TCP segments both ways. The machine was very busy, so the times are rough. Old and new ran side by side.

| | Writes | Packets | Shard's ms | Event p99 | Global key, last |
|---|---|---|---|---|---|
| 0.5.0, three runs | 88 to 92 | 195 to 201 | 4.6 to 4.7 | 0.21 to 0.33 s | 0.18 to 0.23 s |
| Stock clients under the long hold throughout, two runs | 43, 44 | 105, 106 | 4.0, 4.2 | 2.6 s | 0.26 s |
| Patient, one run | 40 | 100 | 3.7 | 2.6 s | 0.17 s |
| Patient with the quick start, one run | 17 | 51 | 2.9 | | |

## What failed

**A crowd of starts as pressure** ([patch](patches/a-crowd-as-pressure.patch)). The second row was measured with it, and the other two new
rows beside it. It halves the packets on any node, but one with room gains a tenth of a shard and makes events ten times older. In the storm model the
global key, which takes the held events along, also raised the quiet blip's ready p99 from under 25 ms to 29. So a stock fleet on a node with
room costs what it did.

**At most 1 s for urgent events on a full link.** The model's link that barely carries its fleet collapsed, with a renewal p99 of 20 s.
So on a full link the global key still waits up to 3 s, as in 0.5.0.

**A bucket of early deliveries for each line.** Eight shards on a narrow link needed 73 to 84 s, against 72 with one bucket for the fleet.

**More turns for handshakes.** With two nodes cut off late in a blip, 8 seeds of 24 had a moving session's dial time out, against 5 on 0.5.0.
Four times the turns for a late line made that 2, but then 2 runs of 64 lost sessions. Nearly every change of a constant that was tried lost
one to five sessions in those 64 runs, so that scenario has no margin. It is 5 seeds again without early deliveries for a large audience, with 82
such dials against 38. [A later rule](bugs/overload/moving-sessions-passed-over.md) nearly ends them.

## Open

- The hold follows the queue that it removes. On separate machines a running fleet's hold swung between 0 and 0.8 s.
- An urgent delivery carries everything that was held. With 4,000 watchers on a full shard, the model's global key takes 1.9 s.
- Beside a fleet, a connection with over four watches and no session waits long, with no answer to ride on. On a busy shard its slowest event took 1.6 s, against 0.8 s
  on 0.5.0. One with a single watch took 0.36 s against 0.32.

## A regression that was none

Three nodes and 1,500 of etcd's Go clients shared two cores of a very busy machine. 0.5.0 lost no session in three runs, and this build lost 483 and 16 in
two of four. Those runs were made at different times. So both builds were then run at once, each run with a first fleet and a blip.

| Setting | Fleets of each build | 0.5.0: fleets that lost sessions (sessions) | This build |
|---|---|---|---|
| The same four crowded cores | 14 | 8 (535) | 8 (1,072) |
| Quotas: 0.22 of a core for each node, 0.8 or 1 for the clients | 20 | 14 (2,019) | 10 (1,712) |
| Quotas: 0.13 for each node, 1.45 for the clients | 10 | 0 | 0 |

The losses follow the clients' CPU. In the 16 fleets of the second row whose nodes were sampled, this build's hold stayed under 0.4 s and its rounds of renewals under 0.14 s.
In the two runs that were read closely, watches were 5 to 7 s behind on idle nodes, as when clients do not read. Only the third row starves the nodes, and there the hold reached 3 s.

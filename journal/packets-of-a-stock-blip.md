# The packets of a stock blip, by kind

> Area: performance. Status: current. Result: Starts and TCP's acknowledgements are most of them, so no rule for events brings etcd's client to 0.5 s on these machines.

**The question, written before the machines were borrowed.** A voter sends 26,000 packets a second in a blip of etcd's unchanged client, and riding events cut only 2% of them.
Which packets are they? On loopback replies are so quick that TCP sends few acknowledgements of its own, and no link queues, so only the main job's 25 machines can say.

## Method

Five voters and twenty fleet machines of 4 cores, 40,000 clients with two endpoints each, no stored data and no link-time optimization. The hosts withheld up to 0.4 of a voter's cores.
Single runs unless two figures are given. For the count by kind, one run of `12ca2795` was in plain text, and one fleet machine recorded its own connections.

## What a voter sends

For each instance, over the 32 s of the second fleet's ramp:

| Packets | Kind |
|---|---|
| 37 | The start: 20 watches that the client creates one after the other, 5 for lists, 6 other replies, and 6 to open two connections and close the dead ones' |
| 21 | Bare acknowledgements: of renewals 4.3, bandwidth pings 4.1, window updates 3.8, and requests whose reply took over 40 ms |
| 20 | Events |
| 6 | Renewals' answers, and replies to background puts |
| 9 | Not classified, mostly since the recorder had lost a packet of their connection |
| About 15 | To peers, by difference |

## What was tried

| Change | Packets a second | A put | Ready p50 | Usual p99 |
|---|---|---|---|---|
| `12ca2795` | 29,400 | 33 ms | 0.40 s | 1.05 s |
| Without TLS, two runs | 30,400; 28,100 | 23; 29 | 0.27; 0.36 | 0.58; 0.82 |
| Shards not pinned | 30,300 | 29 | 0.38 | 0.88 |
| Two shards, not pinned | 26,300 | 29 | 0.45 | 1.44 |
| Patient streams | 28,800 | 35 | 0.41 | 1.01 |
| Patient, with no changes to the global key or to config, and 38,000 clients | 22,100 | | 0.25 | 0.75 |
| With the new admission and paced rounds, two runs | 25,400; 26,700 | 32; 33 | 0.39; 0.46 | 0.78; 0.97 |
| And [this patch](patches/spread-an-urgent-change.patch), alternately with those | 24,200; 24,200 | 30; 26 | 0.38; 0.36 | 1.03; 0.87 |

**Two wrong guesses.** Shards wait for a core longer than they run, so I suspected pinning. But that wait is about 90 µs for each wake-up, in a round trip of 8 ms.
And I took the p99 for the global key's doing, since every 5 s it puts 8,000 packets on each link at once. The patch spreads them over a second, and keeps the long
delay for as long as a crowd starts. It gained a tenth of the median and none of the p99, and doubled the global key's median to 0.3 s. It is not merged.

## What stands in the way

A stock start is about 40 trips in a row, counting its five commits' own. A p99 of 0.5 s needs trips of 5 to 6 ms, which this network gives up to about 15,000 packets a second.
The starts and their acknowledgements alone are 15,000, and the run with almost no events had 22,000 and 0.75 s. A server cannot make that client create its watches together,
and Linux will not delay an acknowledgement beyond 40 ms on so short a path. The dial options do the first, and the Go module sends a third of the packets.

## Events on a busy shard

On one machine, events in a blip had become 0.5 s late at p99. A shard that was over 75% busy delayed them for up to 3 s, as it is during the mass expiry, although it kept up.
It now does so only while a queue also stands on it. A queue alone will not do: in the storm model, a shard whose core is often taken then delayed events by 2.3 s for nothing.

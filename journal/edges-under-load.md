# Edges under overload

> Area: replicas. Status: current. Result: An edge is judged by a replica's own monitors, takes the source that lags least, and paces an event for all its clients. Ten very unequal edges lose no session in a failover.

## The problem

The first edges measured no queue on their links, were never listed as late, and wrote on a share of their source's credit. They spread over the followers by count alone. The first runs of 400,000 showed the cost:

- Each edge sent all the 32,000 packets a second that its link carried, and still held events for only 0.15 s.
- Two starved followers applied 1 to 1.6 s late, and kept 11 to 16 edges each. Counts sent back those that left.
- In a calm fleet, each change of the global key cost an edge 4,500 to 30,000 repeated packets, and some then lost half of their clients.

## Control links

| Where the pings, reports and topology travel | Verdict |
|---|---|
| On the feed | Reasoned only. They would wait behind a mass expiry, and the source's own queue would pass for the edge's |
| Nowhere: take the feed's round trip from TCP | Reasoned only. Delayed acknowledgements put 40 ms on a quiet link |
| To the leader | Reasoned only. Its work would grow with the edges |
| **On a link of their own to each voter** | Chosen. A queue that all share is the edge's. They also show every source's lag |

`EdgeMonitor` holds a replica's `LagMonitor`, `Loads`, `Grants` and gossip, so no rule exists twice. An edge counts for write credit in its own right. Before, each of 150 would have begun a storm with a 5,700th of the budget.

With 120 idle edges, a voter spent about 0.1 cores on them and had under 390 descriptors open. All links together carried 3.9 MB/s. The topology grows with the square of their number, so edges get it without names or URLs.

## Choosing a source

One cost adds up site, lag, leadership and count. `prospects.rs` has it, and tests of 60 edges that all see the same figures late.

| Tried | Result |
|---|---|
| Add the lateness of each echo to its source's lag | On a machine with a load of 120, 120 edges made 36 moves a second. The lateness was mostly their own |
| Leave it out | Edges went back to a follower that ran 12 ms in every 600, since it reports no lag while it runs |
| **Count silence only while another source answers** | Chosen |
| A share of the edges for each 250 ms of lag | With two of four followers starved, an edge stayed on one for 14 s, since it had so few |
| For each 100 ms | Stalls that all followers have in turn made 62 moves in 48 s of the model |
| **The square of the lag, over 150 ms** | Chosen. The memory then had to grow from 15 to 25 s, or a follower that lags only under its edges caused 90 moves a minute |
| After a move that fails, wait ten times as long | An edge stayed 12 s on a stuttering source. There is now no wait |
| No limit on moves | Sixty real edges made 550 moves in 25 s while all followers lagged by turns. Each move made its new source lag, and the p99 of starts rose from 5 to 9.6 s |
| **A tenth of a follower's edges leave in a second, and each then rests for 5 to 20 s** | Chosen. A replay of that run's lags, without the moves' own effect, makes 37 to 45 moves in place of 187. Edges still leave at once from a source that is far behind the other followers, and quickly from a leader |

## An event for every client

A shard writes it within 40 ms, before any ping can show a queue. So the shard learns from one burst how slowly to send the next. A fixed spread would have slowed every fast network.
Taking the new pace from the measured one made bursts last 1.3 s in a model where 0.4 s was enough.

One edge with 1,500 patient clients on Attach dropped 440 to 1,400 packets at each change. It now drops some for three changes, and then none. **The first bursts still overflow.**

## Results

Single runs of `scripts/bench-saturation.py 'edges-*'`, with assertions on, on four cores of a machine with a load near 100. In `unequal`, three of ten edges are starved, paused or on a weak link, and the leader and two more are killed in the ramp. Other changes to placement and the drill came between the builds. All runs came before the square of the lag.

| Case | Ready p50; p99 at `12a4816d` | Later | Dead leases late | Sessions lost |
|---|---|---|---|---|
| `unequal:drill`, 2,400 | 0.54; 12.9 s | 1.2; 8.1 s | | 0 |
| `slow-sources:drill` | 0.62; 4.9 s | 0.88; 5.9 s | | 0 |
| `full-links:drill` | | 2.6; 7.9 s | | 0 |
| `few-files:drill` | | p99 2.1 s | | 0 |
| `calm:etcd`, 700 | | 0.42; 2.5 s | 0.2 s | 0 |
| `unequal:etcd`, 700 | | 0.62; 3.1 s | 1.0 s | 0 |
| `unequal:module`, 700 | | 0.06; 1.9 s | 0.3 s | 0 |
| `unequal:etcd`, 1,500 | | 10.2 s; 51 never | 4.4 s | 0 |

**The times show no clear gain.** The stock start makes 20 round trips for its watches, so its median follows the machine's load. With 1,500 of etcd's clients the calm case was as slow, and so were replicas, which lost 6 sessions. That was not traced, and the cases now have 700.

## What is left

- An edge does not tell the lease clock how fast it can apply an expiry. It only reports its lag.
- A full edge defers newcomers, but one that stays is served. So `few-files` still reached the limit and closed 273 connections.
- An edge's silence, stall and beat on its feed do not follow the heartbeat flags.
- The Kubernetes manifest has not been applied to an API server.

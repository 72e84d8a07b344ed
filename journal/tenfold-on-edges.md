# 400,000 instances on edges

> Area: performance. Status: current. Result: 400,000 have got through a failover on 60 edges of 4 cores, with either start and every check passing, but with the p99 missed. Some runs on starved machines lost sessions.

**The question, written before the machines were borrowed.** Edges keep every promise with a few thousand clients on one machine, which cannot hold more than about 100,000.
Do 400,000 start, and keep their sessions through a failover, on 240 cores of edges? What is full first: an edge's link, shards or feed, a source, or the voters' apply? And do 30 full replicas do as well on the same machines?

The smallest cluster that can say has five voters and a coordinator of 8 cores, the 240 cores, and 80 or 90 machines of 3 cores for the generators.

## Method

`scripts/bench-tenfold.py`, with the drill's clients, random values, no TLS, no cap on the disks and no link-time optimization. Unless marked, 2 GB were stored, the voters took 30,000 background puts a second,
and the leader and a fifth of the edges were killed 6 s into the blip. `Attach` had patient views. Each figure is one run, and each letter another set of machines, so **rows with different letters do not compare builds.**
*Withheld* is the median machine's share of steal, among the voters and among the edges.

## Every run

| | Build | Edges; cores of each | Start | Withheld | Ready p50; p99 | Lag | Lost | Outcome |
|---|---|---|---|---|---|---|---|---|
| A | `15e8d9fd` | 60; 4 | `Attach` | About 30; 25% | | | 0 | 393,407 ready after 60 s. 62% of the background puts failed |
| A | The same, with 0.1 GB and 1,000 puts a second | | `Attach` | About 20; 15% | | | 0 | All started, but 285 keys were missing for good |
| A | The same | | Stock | 28; 19% | | | 0 | 350,000 started, and then it collapsed |
| B | `e0c4b082` | 30; 8 | `Attach` | 16; 31% | | | 0 | All started in about 31 s, but 369 keys were missing |
| B | | | Stock | 32; 22% | | | 338 | It collapsed at 250,000 |
| C | `7a3c1338` | 60; 4 | `Attach` | 4; 7% | 0.14; 5.1 s | 6.8 s | 0 | 8% of the background puts failed |
| C | | | Stock | 5; 8% | 0.46; 3.9 s | 4.1 s | 0 | **Passed** |
| C | The same, without the fault | | Stock | 6; 7% | 0.40; 3.2 s | 5.9 s | 0 | **Passed** |
| D | `3c628154` | 60; 4 | `Attach` | 28; 11% | 0.44; 9.6 s | 13.9 s | 95 | 11% of the background puts failed |
| D | | | Stock | 15; 9% | 0.41; 5.6 s | 3.7 s | 56 | Only that check failed |
| E | `3c628154` | **30 replicas**; 8 | `Attach` | 25; 35% | | | 24 | 399,068 ready after 70 s |
| E | | 30; 8 | `Attach` | 23; 47% | | | 33 | 399,543 ready after 70 s. 5% of the background puts failed |
| F | `dc45203c` | 60; 4 | `Attach` | 32; 24% | 0.57; 7.6 s | 27 s | 0 | 19% of the background puts failed |
| F | | | Stock | 28; 26% | 2.6; 26 s | 30 s | 61 | One instance never started. 1% of the background puts failed |
| F | `7a3c1338` again | | Stock | About 33; 24% | | | 35 | 398,722 ready after 70 s |
| G | `dc45203c` | 60; 4 | Stock | 12; 6% | 0.64; 5.4 s | 3.8 s | 0 | 3% of the background puts failed |
| G | | | `Attach` | 4; 2%, but 48% from one voter | 1.2; 7.3 s | 6.4 s | 0 | 25% of the background puts failed |
| G | `7a3c1338` again | | Stock | | | | 197 | It never reached its blip |
| H | `7992c27d` | 60; 4 | Stock | 31; 16% | 0.50; 4.3 s | 18.8 s | 0 | 1.2% of the background puts failed |
| H | | | `Attach` | 23; 18% | 0.08; 2.6 s | 5.4 s | 0 | **Passed** |
| I | `3c35c2b6` | 60; 4 | Stock | 36; 9% | 2.6; 11.5 s | 33 s | 0 | 18% of the background puts failed, and the first fleet's start caused an election |
| I | | | `Attach` | 39; 10% | 5.8; 23 s | 31 s | 0 | 0.3% of the background puts failed |
| I | `7992c27d` again | | `Attach` | 41; 9% | 7.1; 27 s | 40 s | 0 | 13% of the background puts failed |

In both runs on D, one generators' machine lost over half of its CPU and repeated 30 times as many packets as any other. The three lost sessions that each report names were on it.
On F the build that had passed on C did no better than the later one, so the hosts made the difference.

## What each run found

| Run | What was full | What changed |
|---|---|---|
| A | Every edge mirrored all four keys of each instance, since clients view their own. A follower sent 190 MB/s in the ramp, and up to 390 in the expiry | [Single keys never merge, and edges share one walk](edge-feed.md) |
| A | Two starved followers applied over 1 s late, and kept their edges while the leader idled | Edges choose a source by its lag |
| A | Edges asked for 12,000 moves a second, as many as there were starts | [Running sessions stay](slow-nodes.md) unless their node is crowded or slow itself |
| A | An edge sent 32,000 packets a second and did not know that its link was full, so events never waited for renewals | Edges measure their link as nodes do |
| A, B | An abandoned join landed after its repeat, and took the instance's keys for a lease that nobody renewed | [A join is one commit, and safe to repeat](one-commit-join.md) |
| B | **A machine sends at most about 38,000 packets a second, whatever its cores.** Stock clients filled that at 8,500 on an edge | Twice as many edges, of half the size |
| C | Edges that fell behind in the expiry each read history from the disk: 2.7 cores of a follower | They read shared walks |
| C | A follower's write window fell to 10 KB for a lag that its writes had not caused | The window allows for a large fleet's lag |
| D | With a stronger weight for lag, edges changed source 550 times in 25 s | Few leave at a time, and rest afterwards |

These changes landed together, so no run gives one's gain by itself. Their entries have what one machine showed.

**The drill's own gains.** After A, its clients probe and move by the libraries' budget, and its auditor has a connection of its own. After B, they space their dials wider. None of that is the store's.

## Replicas or edges

On E neither design got to its blip, and both nearly finished the first fleet. So the outcome does not choose between them, and the costs do:

| From 5 to 30 s of the ramp: median; most | Replicas | Edges |
|---|---|---|
| Cores for the copy, on each | 1.3 | 0.2 |
| Its disk | 104 MB/s | None |
| A voter sent | 133; 381 MB/s | 46; 120 MB/s |
| Renewals took, at 12 to 24 s | 0.4 to 0.6 s | 0.04 to 0.13 s |
| Background puts | All acknowledged | 5% failed |

Edges are the advice, since stock clients need 60 links, and 60 replicas would double the followers' traffic. Their price is on the voters, where feeds take 0.6 of a core.

## Where the time goes

The stock start with the failover, on C. The limit is about 0.13 s for a start: the 0.11 s counted for these machines, and one more hop for each round trip. For the lag it is the 1.5 s or so that the voters need to end 400,000 leases at their best pace.

| Step, in ms | Half | 90% | 99% | The last |
|---|---|---|---|---|
| Connect | 7 | 38 | 122 | 1,589 |
| Grant, with the wait for admission | 48 | 795 | 3,228 | 7,209 |
| Three puts | 133 | 274 | 799 | 6,488 |
| Lists | 44 | 106 | 356 | 4,522 |
| Watches | 140 | 436 | 1,139 | 5,079 |
| Campaign | 42 | 82 | 274 | 3,555 |
| **Ready** | **459** | **1,860** | **3,932** | **7,963** |

| Cores: median; most | A voter of 8, over the ramp | In the expiry | An edge of 4, over the ramp | In the expiry |
|---|---|---|---|---|
| Busy; withheld at the median | 3.6; 0.1 | 4.7; 0.2 | 2.4; 0.2 | 2.7; 0.2 |
| Apply's one thread, or the edge's feed | 0.44; 0.67 | 0.59; 0.80 | 0.16; 0.29 | 0.35; 0.45 |
| Apply's helpers | 0.21; 0.27 | 0.52; 0.74 | | |
| History | 0.17; 0.23 | 0.54; 0.81 | 0.05; 0.10 | 0.18; 0.29 |
| Feeds | 0.55; 0.70 | 0.37; 1.08 | | |
| Shards ran | 0.21; 0.30 | 0.20; 0.46 | 0.88; 1.08 | 0.81; 0.96 |
| Shards waited for a core | 0.32; 0.40 | 0.45; 0.69 | 1.21; 1.96 | 1.73; 2.66 |
| Sent, in MB/s | 99; 119 | 151; 166 | 45; 54 | 27; 45 |
| Written to the disk, in MB/s | 109; 135 | 207; 219 | None | None |

About half of an edge's busy time is the network's tunnel.

## What stands in the way

1. **The slowest edges set the p99.** Outside the expiry it is 1.5 to 3 s, at a median of 0.4 s. Two or three edges of 60 lose about 40% of their CPU, and 1% of the fleet is less than one edge. [Slow nodes now defer](slow-nodes.md), but on G the p99 of those seconds was no better.
2. **The expiry fills the voters for about 4 s.** Starts that fall due then wait for admission, and the p99 of those seconds is 4 to 6 s. On the slowest voter, apply and history are each at 0.8 of a core.
3. **`Attach` costs the voters more than the stock start.** A join is applied on one thread, and each client's three keys are followed singly at its edge's source. Followers then lag, and their own clients' writes queued. Every run with `Attach` failed that check, until [credit came back sooner](#after-the-last-changes).
4. **Clients' machines that are starved lose their sessions,** and the store does not see it.

## Wrong guesses

- That the lag came from grace for killed edges, or from lengthened leases. The dead fleet's leases had ended by 9 s in both runs on C, and nine tenths of the services had leaders a second later. The rest probably waited for winners on slow edges.
- That fewer, larger edges would do better, since each costs its source a feed. The test network's limit is for each machine.
- The first samples read `/metrics` on the client port, where they waited in line with the fleet. Some of B's rows repeat old values.

## After the last changes

**The question, written before the machines were borrowed.** A lagging follower's credit now comes back once the leader has applied its writes, and an edge keeps its clients while it changes source.
Do the background puts now pass with both starts? One machine cannot hold the fleet whose expiry makes a follower lag. It takes the same machines as above.

On H, both fleets started whole and lost no session, although the hosts withheld about as much from the voters as on D and F, and less from the edges than on F. No older build ran there, so the runs do not give the change's gain by itself.

| In ms | Half | 90% | 99% | The last | Limit |
|---|---|---|---|---|---|
| Ready, stock | 500 | 2,146 | 4,325 | 10,420 | 130 |
| Of that, the grant with its wait for admission | 57 | 1,352 | 3,228 | 8,978 | |
| Ready, `Attach` | 78 | 1,303 | 2,589 | 7,143 | About 30 |

| Cores, with `Attach`: median; most | A voter of 8, at 3 s | At 9 s, in the expiry | An edge of 4, at 3 s | At 9 s |
|---|---|---|---|---|
| Busy | 3.4; 4.1 | 4.4; 5.2 | 1.0; 1.6 | 1.6; 2.0 |
| Withheld | 1.3; 1.8 | 1.4; 3.1 | 0.1; 2.4 | 0.2; 2.2 |
| The busiest thread ran; waited for a core, at the median | 0.50; 0.14 | 0.62; 0.16 | 0.12; 0.02 | 0.19; 0.08 |
| Sent, in MB/s | 68; 122 | 102; 137 | 27; 29 | 23; 31 |

- **With `Attach` the expiry sets the tail.** The p99 was 0.1 to 0.2 s in the seconds before it, and 2 to 4 s in the 6 s from its start. The lease clock ran up to 5.3 s late, which is the lag. [A million](a-million.md) counts what the deciding thread lacks.
- **The stock start's failed puts were the new leader's.** It held 7,000 to 9,000 calls for 7 s with no lag in its apply, for exactly as long as history's sealing limited its rate. [A larger share by demand](a-slow-voters-writes.md) hurt quiet clients, and was taken out.
- **The lag of 18.8 s** fits a dead holder whose lease a starved edge had lengthened to 24 s, since the lease clock was under 3.7 s late. I did not trace it.

After H, credit stopped coming back early to a node whose own writes make its lag. **That last build ran only on I, where it lost no session but did not pass every check.** I had 66 generators' machines.
Three of the four voters that survived there each lost 2 to 3 of their 8 cores, so every majority had two of them. The build that had passed on H did no better there, so the machines made the difference.

- With `Attach`, the median voter's busiest thread ran for 0.6 to 0.7 of each second and waited for a core for another 0.1 to 0.2, from the expiry until the ramp's end. Apply stayed 0.2 to 1.2 s behind, and 1,200 to 2,300 clients waited for admission at the median edge. So such voters only just carry the ramp, and do not work off the expiry's backlog.
- With the stock start, the new leader and one follower were 1 to 2.9 s behind. Their write windows fell from 0.8 MB to 20 KB or less, and each held 10,000 calls. Early credit does not help a leader, whose own apply is the lag.

# Separate machines, and how far from ten times the fleet

The goals were ready p99 of 100 ms for 40,000 instances on five voters, and 250 ms for 400,000 with
replicas. **Neither was met.** The largest blip that passed every check was 40,000: at 3.5 s on 20
replicas, and at 13 s on the five voters. No size met 100 ms; the largest under 250 ms was 5,000. The passing runs are tabulated in
`docs/scaling.md`. This is the rest, failures included. Every figure is a single run.

## The machines

Requests for 206 and then 31 machines were refused. Eight started, and 105 of 120 more: five voters
of 4 cores, a coordinator of 8, 87 one-core generators, 18 replicas of 4 cores and two of 8. That left
about 35 minutes, so all but the first two runs and the last had 200,000 data keys, not 2,000,000.

Their network is a tunnel, with one thread on each machine. On a loaded node, everything but the
server used 1.2 to 1.9 cores and the server 1.0 to 1.3. Nodes topped out at 80,000 to 160,000 packets
a second, in and out together.

## Every run, in order

| Commit | Fleet | Outcome |
|---|---|---|
| `de39ba2` | 40,000 on the voters, 2 GB, from two 8-core generators, started in 15 s | Failed before the blip. 24,652 sessions lost. One generator's tunnel dropped 858,885 packets |
| `de39ba2` | The same from 87 generators, in 20 s | Failed before the blip. 1,114 sessions lost, 21,981 never ready. The voters' tunnels were full, and voters lost touch with each other |
| `de39ba2` | 40,000, 5,000, 10,000 and 20,000 on 20 replicas | Passed. Ready p99 3,736, 199, 287 and 791 ms |
| `de39ba2` | 100,000 on 20 replicas, in 30 s | Not up 10 s after the ramp; 113 never ready. No session lost |
| `de39ba2` | `failover`, 40,000 | Void: I had left too little time before the planned fault |
| `03800d7` | 40,000 on 20 replicas | Passed. Ready p50 430 ms, p99 3,539 ms, lag 0.53 s |
| `03800d7` | The same, leader and four replicas killed | Passed. Ready p99 4,522 ms, lag 2.73 s |
| `03800d7` | 100,000 on 20 replicas, in 40 s | Not up 30 s after the ramp, though all were ready when evidence was taken. No session lost. Why it was late is unknown: the drill did not yet say what it had been waiting for |
| `03800d7` | 40,000 on the voters, in 30 s | Failed before the blip. 2,450 sessions lost, 5,448 never ready, 53,357 background puts unanswered |
| `03800d7` | 10,000 on the voters: `blip`, `burst`, two voters cut off, power loss | Passed |
| etcd 3.7.5 | 10,000 on the same voters | The first fleet came up. The second had not settled 15 s after its ramp, and I stopped the checks 55 s later, so there are no figures. Not tried with 8 cores |
| `75213a4` | 40,000 on the voters, in 30 s | Passed, no session lost. Ready p50 2,015 ms, p99 9,634 ms, lag 0.88 s, put p99 3,064 ms |
| `75213a4` | The same with 2 GB | Passed, no session lost. Ready p50 2,245 ms, p99 13,369 ms, lag 1.44 s, put p99 3,916 ms |

In no run was an event, list or write wrong, a lease ended early, or a leader elected without a fault.
In the failed runs on the voters, many watches were still behind at the end.

## What limits it

**Packets, on the nodes that hold clients.** With 40,000 on 20 replicas, a put through the voters kept
a p99 of 16 ms while ready p99 was 3.7 s. A bare TCP connect, which no code of ours takes part in, had
a p99 of 124 ms, against 9 ms with 5,000. The generators' timers were 72 ms late too, since each
shares its one core with its tunnel. But 10,000 on the voters is the same 2,000 a node with punctual
generators (2 ms), and took 1.35 s. So the nodes' tunnels account for at least that much.

**My wrong guess** was that a few large generators would do, since the drill needs only six cores.
The limit is for each machine, so the first run measured two tunnels.

**What it showed in the design.** Fan-out batched harder only when the server's own CPU was short. Here
the server had cores to spare and kept sending small packets into a full network. `b70ce6e` backs off
while renewals are slow, and did not save the next run. Renewal delay stood at 0.1 to 0.3 s for some
20 s, then jumped to between 1 and 4 s and stayed there. My reading is that the state sustains itself:
at that delay clients give up on their node, and each move costs a handshake and 20 resumed watches.
The drill's clients move sooner than a stock Go client would, so they may make it worse. Either way,
"load alone costs no live session" did not hold when the load saturated the network.

What worked was never entering that state. With `488730e`, a node whose renewals are slow admits one
new client for each round of read confirmation, so admission slows with the network itself. Renewal
delay then mostly stayed at or under 0.3 s, and both later runs kept every session, with the fleet 9
and 11 s late. They were given longer to come up than the failed ones (60 and 75 s past the ramp), and
needed 10. Whether a node can leave the collapsed state once in it was not tested, and the runs with
replicas were not repeated on this commit.

**Two voters cut off** cost 8.5 s of leadership lag, against 2.7 s for a killed leader. A dead node
refuses a connection at once, but a cut-off one costs each client a time-out of 2.5 s, and there were
two to try. I did not separate that from the lease clock's holds.

**The leader is not the limit.** From 5,000 to 100,000 instances it went from 0.59 to 1.0 cores and
from 16,000 to 22,000 packets a second. Its bytes are four copies of the log. On one machine, with
4,000 instances and 3,000 puts a second, it sent 5.75, 5.65 and 5.41 MB/s with 0, 5 and 20 replicas.

## What would limit 4,000,000

On paper, from the 40,000 run times a hundred. Clients scale out: 500 or more replicas in three tiers.
What does not is whatever every node must do.

| Every node | 40,000 | 400,000 | 4,000,000 |
|---|---|---|---|
| Writes a second: five for each start, and the background | 9,700 | 97,000 | 970,000 |
| Renewals a second | 15,000 | 150,000 | 1,500,000 |
| Keys expired a second, for 2.7 s | 60,000 | 600,000 | 6,000,000 |
| Log | 2.9 MB/s | 29 MB/s | 290 MB/s |
| The leader sends | 12 MB/s | 120 MB/s | 1.2 GB/s |
| Leased keys in memory | 160,000 | 1,600,000 | 16,000,000 |

1. **The one apply thread goes first, in the expiry.** Even at 1 µs a key, 16 million deletions take
   16 s on every node, and writes wait behind them. At 400,000 the same sum is 1.6 s within a window of
   2.7 s, so tenfold is already near that edge, and it is the first thing to measure.
2. **Matching.** Every shard of every replica looks at every change, whether or not its clients care.
3. **Disk and the leader's link.** 290 MB/s synced on each node, and again into history, is a terabyte
   an hour. The leader alone would fill 10 Gbit/s.

More replicas help none of these. The way on is to stop giving every node everything: replicas that
follow only some prefixes, and then several groups, which gives up the one order of revisions.

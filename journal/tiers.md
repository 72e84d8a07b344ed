# An edge that runs itself

> Area: replicas. Status: superseded. Result: The leader arranged replicas in tiers, until [edges replaced them](no-tiers.md).

## The problem

A hundred replicas needed four tiers, laid out by hand in each one's flags ([separate-machines.md](separate-machines.md), bottleneck 3).
`status` showed only the replicas that it was told of, a node that restarted stayed empty, and three slow replicas held the lease clock at a
third of the others' pace (bottleneck 6). All four need the same thing, which no node had: a list of every node and how it is doing.

## Who decides the tiers

Only the last was built. The others lost on paper.

| Option | Outcome |
|---|---|
| A full source refers a newcomer to one of its own replicas | A hundred that start together act on the same old counts. It lists nobody, and never makes the tree shallower again. |
| A hash of the ids | Even load needs a bound on each source, and then one death moves many. |
| Every replica works out the same tree from a follower's list | Two followers that hear different nodes send a replica back and forth for ever. |
| The list in the log | Durable, which a list of who is up need not be. It could not be written until the last 0.1.0 had gone. |
| **The leader places them, in a roster that it sends down** | One decider, and no state to lose. It sends four copies twice a second, of about 100 bytes a node. |

Four to a source is what the leader of five voters sends already. Five would fit a hundred replicas in two tiers instead of three, for a quarter
more traffic on the busiest, and links ran short before round trips did.

Replicas fed four too at first, as in the tables below. On separate machines, at 100,000 instances, a copy was 6.5 MB/s and a replica's clients took 27 MB/s.
So at 400,000 a first-tier replica would send 130 MB/s, on links that queue from 70. Feeding two makes that 80, and a hundred are still three tiers: 16, 32 and 52.

A place is only a rank in the [choice of a source](replica-sources.md), so a replica still asks before it moves, and still refuses a loop. An orphan goes to a follower
first, since that link is open already. The followers carry it until the new leader's first roster. In the story with 100 replicas, the leader and 20 of them die:
the rest have the next write within a second, need no snapshot, and are in even tiers 3 s later.

Real processes on one busy machine agreed, in one run of each size, with five voters and no clients:

| Replicas, started together | Tiers | Formed by | The slowest write after the kill | Even again by |
|---|---|---|---|---|
| 30 | 16, 14 | 2.1 s | 0.30 s | 2.5 s |
| 100 | 16, 64, 20 | 3.6 s | 0.46 s | 2.7 s |

A `failover` of 1,500 instances on 30 replicas passed every check, with a leadership lag of 3.65 s against 3.78 s without tiers (`d2c42dc`). The two ran
side by side on an overloaded machine, so that shows only that the tiers are not why both miss 3 s.

The story failed at first. A replica rests for up to 10 s after a move that soon fails, and so orphans stayed on the followers. The rest now bars only the source that failed.

The roster replaced the list of replicas that each node gathered from their greetings.

## Slow replicas

In the story of a mass expiry, 20 replicas need twice as long to end the leases as they take to run out. Two of them are then made three times slower still.

| | The last lease is late by | The two slow ones |
|---|---|---|
| All alike | 2.9 s | |
| The pace of the slowest | 13.5 s | Keep up |
| The slowest tenth is left behind; kept | 4.6 s | Send their sessions away, and then stop serving |

The 1.7 s that remain are the budget's hold while they lag and are not yet known to be slow, which is when their sessions need it.
The price is that a session which cannot leave such a replica is lost, as the story's were until they were allowed to move. With fewer than ten nodes nothing is left behind.
Sending sessions away reuses what a badly linked voter does. Write credit needed no change: only voters' rates reach the leader.

## Rebalancing

Connections are the wrong count. etcd's Go client connects to every endpoint, so they are level again a second after a restart, while its sessions stay where they
fled to. So nodes count streams of renewals. A node cannot know whether a client has anywhere to go, and finds out by trying a tenth of them once.

The first version compared a node's present count with the others' from the roster. In a fleet that is starting, every node would have thought itself ahead.
It now takes all the counts from the roster, and waits 5 s.

It moves only clients that hide the move from their program. A watch that is ended with Unavailable is an error in some libraries, and evenness is not worth that.

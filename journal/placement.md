# One rule for placing clients

> Area: overload. Status: current. Result: Lines follow each node's pace, from one budget. A sick node stops by permit, but a link that collapses still costs stock clients' sessions.

[Slow nodes](slow-nodes.md) has since replaced the shares by delay, and the leader's smaller share.

## The problem

With two voters silent, [one survivor kept a line of 1,200 to 2,600](the-restart-after-riding-and-the-budget.md) for 20 s while two had none. Voters never compared
their lines, replicas compared counts, and nothing noticed a node that lost packets to its clients. [Shedding](shedding.md), evacuation, rebalancing, changes of line,
slow replicas and shunned hosts each had a trigger and a limit of their own. [Overload](../docs/overload.md#placement) has the rule that replaces them.

Figures are single runs of [the benchmark](saturation-benchmark.md) on four cores of a very busy machine. Runs of one build differ by a factor of two in lost sessions.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a client leave a line that stands before the handshake? | Greet it and refuse its call | Kept for those that have been greeted. It costs a handshake on the node that has least to spare |
| | Hang up | Not built. A client with one node loses its place, and gRPC backs off |
| | **Reset its knock** | Chosen. Our libraries already knock after 0.1 s, and keep their first dial |
| Which waiting calls are refused? | Those of every client that can move | It failed `TestLongLineAtOneNodeHoldsUpNoInstance`, whose line never repeats a call. A new stock client has waited at all its nodes, so it has no better one |
| | Also those that began elsewhere, or check health | etcd's client checks health once as it dials, and the tests of full links require that none of these is refused. The drill took no hint without GOAWAY |
| | **Only those that declare `moves`** | Chosen, and [then widened](bugs/overload/pollers-stayed-in-a-long-line.md) to those that check health while they wait. Without that, the drill's stock start has one connection and declares nothing, so it stays in lines of 150 beside empty nodes: `load-x1:drill` starts 37 a second, where 0.5.0 started 85 |
| How is etcd's client kept off a sick node? | GOAWAY, and a late greeting | 450 new connections take a link of 700 packets a second for 8 s, and the client is back after 1.8 s |
| | **Refuse its calls until it insists** | Chosen. One that pauses for 2 s is asked anew |
| When does evening out give up? | When the node's own count does not fall | Two full nodes beside one that no client knows passed sessions to and fro |
| | **When the emptier nodes gain nothing** | Chosen |
| Does an overloaded survivor count as sick? | Yes, like any that loses packets | When two silent voters returned, two survivors stopped, and 1,340 of 2,000 sessions were thrown about |
| | **Not above 1.4 times the mean** | Chosen. It hands over 5% a second |
| How is a nearly full link told from a sick one? | By its losses at this moment | Five such links lost packets in turns, and one stopped while the others looked well |
| | Leave out one repeat between two renewals | That still happened, and a connection that only renews no longer showed a loss of a quarter |
| | **Strain is remembered for 5 s** | Chosen. The sample is the one by which leases are lengthened |

## The permit cannot cross a link that has collapsed

I expected the permit to reach a weak replica within a second, and stopping to do what killing does, which loses about 20 of 1,200. Both were wrong.
The link falls from 4,300 packets a second to 700, and drops half. The replica loses its source within a second, and its permit came 2 to 20 s late.

| `weak-three:etcd`: what the replica does | Sessions lost |
|---|---|
| Before this work | 207 |
| Waits for the permit; GOAWAY | 331 |
| Waits for the permit; resets stuck connections | 211 |
| Stops by itself once it loses packets and has had no topology for 1 s; no resets | 194 |
| The same; resets stuck connections | 104; 127. With renewals refused too, 205 |
| Resets only those with sessions | 143 |
| Resets all that have calls, or all; greets only after 8 s | 77; 95; 120 |

Most are given up by their clients 5 to 8 s after the link fell: they had their last answer before it, so their leases were never lengthened, and the one reset was lost.
A killed node's link is empty at once. A stopped one's still carried 850 packets a second with no events sent, probably its own copy of the log, and every client that it resets dials again.

**Stopping early by itself is what the permit was meant to prevent.** With all eight links weak, a fleet that nobody disturbed lost 28. When replicas stopped themselves
after 1 s without a topology, the dials took the others' sources away too, and it lost 671 in one run and 107 in another. So a node presumes its permit only once it has
stopped serving, when it ends every stream anyway. [The patch](patches/placement-early-stop.patch) stops sooner, and has the switches for resets and greetings.


## Results

The later build also has the new admission, longer leases and the newer module, which were not separated. † marks a build that left out one repeat, and did not yet remember strain.

| Case | Figure | `12ca2795` | With placement | Target |
|---|---|---|---|---|
| `silent-two:module` | Ready p99; the longest line | 11.3 s; 126 | 1.45 s; 10† | 1 s |
| | Doubts; of those, after the return | 84; 53 | 0; 0† | None |
| `weak-three:etcd` | Sessions lost | 207 | 170†; 129, judged after 45 s | Under 24 |
| `weak-all:etcd` | Sessions lost | 265 to 339, [earlier](past-saturation-after-the-budget.md) | 32†; 24 | Under 24 |
| `burst:module` | All ready | 20 to 24 s, earlier | 14.5 s | 15 s |

## What is left

- A permit that survives loss needs datagrams, repeated. With that, and a stopped replica that also stops copying, stopping might equal killing. It is listed as placement-1.
- The leader's smaller share acts only on a running fleet, at 1% a second. It does nothing for a blip, and has been shown only in the rule's own tests.
- A much slower machine still leads, unless its log, its apply or its links are four times worse than another's, or it is paused again and again.

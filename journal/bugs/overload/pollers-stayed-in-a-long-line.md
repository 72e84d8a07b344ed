# Clients with one connection stayed in a weak node's line

> Area: overload. Status: current. Result: A newcomer that checks health while its call waits may be sent on, and `load-x1` starts 70 instances a second, not 37.

**Found by** `load-x1:drill` of [the benchmark](../../saturation-benchmark.md). Three weak replicas kept lines of 150 while five had none. `12ca2795` started 81 a second.

**Cause.** There were two. [Placement](../../placement.md) refused a waiting call only if its client declared `moves`, which 0.5.0's libraries do not.
And the drill repeated a refused call five times on the same node, whatever the hint. The libraries try another once their waits add up to 1 s.

**Fix.** A health check that comes while a call stands in line shows a client that uses one node at a time. etcd's client checks only before it calls.
Such a client is now treated as if it had declared, unless it has a session. The drill leaves when its grant is refused with a hint of 1 s.
**The gain needs both changes,** and one of them is the generator's.

| Option | Verdict |
|---|---|
| GOAWAY with the refusal, as before | Not built. The old drill would move too. But a client with no other node would lose its place at each try, and is no longer told when to come back |
| **Keep the connection** | Chosen. One that stays is served, in its old place |

Single runs of a build with assertions, on 4 cores of a busy machine:

| Case | Before | After |
|---|---|---|
| `load-x1`: goodput; not ready at the end | 37; 36 | 70; none |
| `load-x4`: goodput; sessions lost | 66 to 75 | 71; none |

An optimized build started 86 a second in `load-x1`. In `single-cores`, side by side, all were ready after 50 s with the change and 54 s without, for 1.6 dials each against 1.0.
That case follows the host: with 56% of the CPU withheld, and not 20%, 882 were never ready.

0.5.0's Go module gets no come-back times any more, so it was played in `crowd:module`, beside `12ca2795`. It started 32 a second against 26, dialled 10 times each against 17,
and lost no session against 172. Leases now lengthen too, and neither run finished.

**What is left.** In `load-x1` the sound replicas' links fill too. The first two to lose packets got permits, and kept them for 3.6 s, until the others said the same. No session was lost (placement-4).

**Not the cause:** needless repeats of packets. In a run of `single-cores` they were 0.06% of those sent, no sampled window was under 5, and every node used all its CPU.

**Test:** `TestFullLinkAdmitsInOrderAndLosesNothing` requires that some who poll are refused, that none of the silent are, and that all are served.

# No grace for holders that had lapsed

> Area: leases. Status: current. Result: After a fault, leaderships pass on 0.2 to 0.5 s late with the Go module, and no holder that keeps its habit loses any grace.

## The problem

Every lease got 1 to 3 s of grace after a fault, so a dead fleet's leaderships passed on that much later. [The floor](grace-floor.md) shows that a dead holder cannot be told from one that is about to renew.
But it can be told from one that has kept its habit: a holder that renews every 2.7 s, and has been silent for 5, was in trouble before the fault.

## The options

| Option | Verdict |
|---|---|
| [One stop of the clock, put off](deferred-grace.md) | Removed earlier. One lease that needs it delays all, and first renewals got none |
| No grace for any punctual holder | A prototype. A live one that took 6.2 s to move lost a lease that it keeps today. Two silent voters need that time |
| **No grace for a punctual holder that had already lapsed** | Chosen. A holder that dies less than 5 s before the fault still delays its successor, as before |

Entries log the grace beside the advance. The lease clock still leaves it out, so waiters' turns, tokens and a restore's pause are as they were. Deadlines count it, and a lease that comes due is put
off by what it is owed. So the work follows the expiries, and grace keeps to the pace and the runway of a mass expiry. A lease grew from 16 to 40 bytes. What that costs apply was not measured.

The state remembers when only the latest spell of grace began. A second fault over a second later gives lapsed leases the first one's grace after all.

An archive carries the grace in the place of a proposal. An uploader of 0.5.0 would have dropped a new field, and the archive would not have replayed.

## Numbers

Leadership lag with 600 instances, one run each on four busy cores. None lost a session.

| Fault | Before, as published | The Go module, by `bench-fault.py` | The drill | Target |
|---|---|---|---|---|
| The leader is killed | 1.5 s | 0.19 s | 0.25 s | 0.4 s |
| The leader is silent | 2.2 s | 0.52 s | 1.91 s | 1 s |
| Two followers are silent | 3.2 s | 0.18 s | 3.14 s | 1.5 s |

The drill's stock client misses the last two. It spends about 1.5 s at each silent node, and its ready p99 with two silent was 3.1 s too. So its winners probably learn late that they lead. It asks a silent node nothing until its next renewal, and then waits 0.5 s and its patience. With 100 instances, a `--patience` of 0.3 s in place of 1 cut the lag from 2.2 s to 1.2 with a silent leader, and from 3.2 s to 2.3 with two silent, in one run each. [It now moves as the libraries do](the-drill-moves-by-the-budget.md).

# Clients with no budget left lost sessions to two frozen nodes

> Area: clients. Status: current. Result: A late search got quick dials, which hasty ones have since replaced. The dial options move streams to a node that has answered.

**Found by** testing [the budget](../../client-budget.md) with a fault just after a stall, on real processes. 0.5.0 kept these sessions.
All figures are single runs on an overloaded machine, with a TTL of 8 s.

## The libraries

A stall spends both the patience and the loan. The client then left its frozen node 6 s after its last renewal, and waited 6.4 s at the next.
After an outage it did the same at each frozen node, while the others were back.

| Sessions lost | 0.5.0 | One budget | With quick dials |
|---|---|---|---|
| Go, 100 clients: five nodes paused for 11 s, then two followers frozen | 0 | 10 | 0 |
| The same, paused for 20 s | 0 | 10 | 0 |
| Rust, 12 clients, two runs: three nodes killed for 15 s, and two frozen | 0, 0 | 2, 3 | 0, 0 |
| The same for 20 s, with a TTL of 4 s | 0, 0 | 3, 9 | 0, 0 |

Still, 14 and 10 of the 100 were briefly in doubt, against none with 0.5.0. In a batch that starved the nodes and the clients as well,
four runs with quick dials lost 12, 11, 0 and 0, and four of 0.5.0 just afterwards 2, 0, 0 and 0. A second is a thin margin.

| Option | Verdict |
|---|---|
| A loan for every late session | It is the cap that made a starved fleet dial once a second |
| Short waits once a search has met a closed port | The same, whenever one voter is down. That is when the others starve |
| **Count the quick dials: one for a search, and one for each closed port, up to two in hand** | Chosen. One closed port in five hurries one dial in four, and a node that answers its knock causes none |

Its cost under overload follows from that count. It was not measured on a fleet.

**Tests.** `TestALateSessionPassesTwoSilentNodesWithItsLoanSpentToo`, `TestFrozenNodesDoNotKeepALateSessionFromThoseThatHaveRestarted`, `TestAClosedPortPaysForOnlyOneQuickDial`.

Java and Python had the same fault: they waited 6.4 s and 3.2 s at the second frozen node, and now under 2 s. Java cannot see whether TCP has accepted a dial,
so a machine that is down takes a quick dial too. Python counts knocks instead. It also waited at each closed port as at a frozen node, and moved blindly
on a late renewal while its knocks were out, at times to the other frozen one. The scenarios are `TestRuleOfQuickDials` and `TestRuleOfOutages`.

## The dial options

Only the node with the renewals is checked in a hurry. So a second frozen node was still unsuspected when they moved, and took its turn.
Of 60 clients that had spent their budget on slow reads, 15 lost their sessions. Streams now pass over a node that owes the answer
to a probe, which adds no traffic, and none was lost.

**Test.** `TestDialOptionsWithNoBudgetLeftRepeatRenewalsOnANodeThatHasAnswered`.

## What was left

[Later rules](../../late-sessions-do-not-wait-in-line.md) mended both of these, and replaced the quick dials and their tests.

Behind a TCP balancer with no health checks, a knock reaches another node than the dial did. With two of five frozen, 5 of 200 Go
sessions were lost, and none with 0.5.0. More dials would save them, but such a client cannot tell this from a full cluster.
Of 100 Rust holders, 7, 2 and 5 gave up there, and none in two runs of 0.5.0 (budget-1). HAProxy with the shipped health checks needs three failures
to drop a node. It put 1 or 2 of 20 Rust sessions in doubt in each of three runs, and none in five runs with `fall 1`. The shipped file
stays, since nobody has measured what a single late check would do under overload.

Machines without power have no closed ports, and so earn no quick dials. With three such and two frozen, 6 of 30 Rust sessions were lost
in each of two runs, and none with 0.5.0 (budget-2). A quick dial for each dropped SYN should cure that, but full links drop them too. It was not tried.

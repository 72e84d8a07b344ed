# An overtaken load report delayed an expiry

> Area: leases. Status: current. Result: A report is dropped if a newer one from the same process is at hand.

## The run

After [deferred grace was removed](deferred-grace.md), the simulator ran fresh seeds from 81,000,000 on, at `86e32c4b`. Two of the first 77,000 failed.
The run was then stopped, so that [a whole one](../../fresh-seeds-format-4.md) could be made with the fixes.

## Seed 81017666: a lease ended about a second past its bound

Two voters were overloaded, in a cluster of three voters and two replicas. That is not most nodes, so they may hold the lease clock only within the budget.
A replica had moved to another source. Its former source then received load reports that had been held up on a stalled link for 7 s, from when the replica had clients.

The source had already seen newer reports from the same process. But it dropped an older report only while the newest was under 0.3 s old. So it counted
the replica again, and then found it silent. That made three nodes of five in trouble, and the clock stood for 1.1 s outside the budget. `d0e4c37` has the same rule.
A lease could end late this way, but never early.

| Option | Verdict |
|---|---|
| Make the check wait until no old message is on its way | Rejected. No promise may depend on how long a message takes |
| Drop a report whenever the node still has a newer one from the same process | Kept. A report from another process still counts only once the last has been silent |

This did not end every double count. Late reports that were the newest which the former source had seen still counted, until [a later fix](late-load-reports.md).

I first guessed that a lagging front end had outlasted the simulator's healing. The leader's counts showed six nodes in a cluster of five, which ruled that out.

The test `an_overtaken_report_does_not_bring_back_a_node_that_has_left` fails without the fix.

## Seed 81054360: the simulator forgot a fault

The check "lost a log that no fault took" failed. A fault had given the node an old copy of its log, from before a move to new disks. The node first started while
its data volume was late, and gave the copy a new incarnation, which never voted. The data volume then returned. It records which logs a move has superseded, so the node
ended that incarnation too. That is the intended behaviour, but the simulator had cleared its note of the fault at the first start.

The simulator now expects a new incarnation when a data volume returns beside a log that it records as superseded. The check is otherwise unchanged.

My first correction covered only one of the two ways to supersede a log. Seed 82060406 of the next run found the other: the log was rolled back silently, kept its
incarnation while the data volume was late, and was rightly ended when that volume showed a later log of the same incarnation.

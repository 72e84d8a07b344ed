# A replica that had moved still counted at its former source

> Area: leases. Status: current. Result: A replica stops counting at its former source once it has moved.

## An independent check of the earlier fix

[`db89b4a1`](overtaken-load-report.md) drops a load report that a later one of the same run has overtaken. It was checked at `b4e3e54a`, on three real voters
with two or three replicas. Each run abandoned 120 leases of 8 s over 30 s, beside live holders that each renewed at one node only. The documented bound is 13.3 s.
Up to ten clusters shared two cores, on a machine with a load average of about 100.

| Fault | Longest life of an abandoned lease |
|---|---|
| A replica's last reports reach its former source 2 s late, and its farewell later still | 12.2 s |
| Both replicas are cut off, delayed, reset, paused and killed at random | 12.7 s |
| Two of three replicas run for 100 ms in every 1,300, and the voters have no sessions | 13.2 s |
| The same, while the third replica's links to its sources become 2 s late in turn | **14.8, 15.1 and 17.4 s** |
| Most nodes restart, so that their clocks begin at zero, and then run in such bursts for 20 s | 26.5 s. That hold is intended, and holders with a TTL of 2 s survived |

No lease ended early: the shortest lasted 8.16 s. So `db89b4a1` holds, and does not silence a node that has restarted. The fourth row is the case that it left open.
That was listed as up to 1.3 s past the bound, but each move adds as much again.

When all ten clusters ran at once, two had an election, and leases there lasted 16.0 and 16.2 s. The bound for two leaders is 16.3 s. Two more timed out before their faults began.

## The cause

A replica tells the source that it leaves to stop counting it. But it usually leaves because that very link has stalled, so the farewell is late or lost. The former source then
counts it as silent for a second, and again whenever old reports trickle in. One false count can make a few nodes in trouble pass for most, whose holds have no budget.

## The options

| Option | The fourth row | Verdict |
|---|---|---|
| Judge a report's age by its sender's clock | Not built | That clock leaves out pauses, so a starved replica's fresh reports would look old |
| Have each report echo a time from its source, and drop old echoes | Not built | A replica behind a full link would stop counting just when its clients need the hold |
| Name every replica in the reports, and let the leader count each once | Not built | Reports would grow with the replicas, and are sent up to 100 times a second |
| Go by the source that the topology lists | Not built | A stale topology would silence a replica that has just arrived |
| List when each replica took its source, by its own clock. Any other node drops that run's earlier reports | 13.2, 13.4 and 14.1 s | Kept. Only the replica's own later word discards a report |
| And send the topology within a heartbeat of a move, while some node is silent | 13.4, 13.4 and 13.5 s | Kept. The news otherwise takes up to 0.5 s |

The leader also ignores a listing from before a move that it knows of. Two runs' times cannot be compared, so a run abstains while another run of its replica is listed elsewhere.

What remains is true silence. A replica takes 0.5 s to leave a stalled source, and counts as silent after 0.3 s. For those 0.2 s all three nodes with sessions were unable to renew,
which is the bound's exception for most nodes. A replica, relay or leader of 0.3.0 drops the new field, and the old count then applies.

## Wrong guesses

- My first fault delayed only what the replica sent. Its source then feeds it for another second, so it stays, and is truly silent for 1.5 s. That made the first fix look weak, at 15.4 s.
- In two of four random runs with the fix, a holder lost its lease. Each could reach only one replica, which had been killed two or three times within 10 s and took over 4 s for one start on the busy machine.
  One holder had gone 14.4 s without an acknowledged renewal. The other's gap was not recorded, but its replica served for only 1.8 s out of 9.2.

## Tests

`late_reports_of_a_replica_that_has_moved_do_not_make_a_few_nodes_most` and `a_replica_whose_farewell_is_lost_counts_as_silent_only_until_it_has_moved` fail without the fix.
The second also fails without the early topology. The simulator passed 1,200 fresh seeds from 118,000,000, and 200 of `replica-tiers`.

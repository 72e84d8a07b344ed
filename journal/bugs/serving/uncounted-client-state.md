# Renewals, watches and backups that nothing bounded

> Area: serving. Status: current. Result: They draw on the memory budget, or have limits.

**Finds:** front-7, front-13, reports-4, and part of K34. The tester of the front end found the first two, and an earlier check the third.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 500 connections with unread renewals took 1.9 GB | Renewals in progress were limited for each connection, and not counted | They draw on the budget, and past its share a stream is read one at a time | `TestRenewalsCountWhileTheirAnswersAreUnread` |
| 40 connections opened 5 million watches, in 2.2 GB | The limit was for each connection | The node has a stock of watches and lasting calls, shared by the budget's rule | `greedy_connections_stay_within_the_stock_and_leave_room_for_modest_ones` |
| Two backups that nobody read kept all others waiting | Each held its turn until its connection was closed, after 10 minutes | One that takes nothing for 10 s gives way if another waits | `TestBackupsThatAreNotReadGiveWayToAnother` |
| The default quota left room for 5,000 clients | A fixed reserve | It grows with the node, to room for 11,000 | `a_large_node_keeps_room_for_the_clients_of_one_that_is_down` |

**Cost.** A node refuses watches past about 600 MiB of them. On a node of over 6 GiB the default quota is up to 181 MiB lower.

**Left.** A node of 6 GiB keeps its reserve, or 2,000,000 values of 1 KiB would not fit. With over 5,000 clients it lacks room only
if nearly every value is also replaced during one checkpoint or backup. Connections have [their own entry](unbounded-connections-and-calls.md).

# A refused worker was never passed over, or came back at once

> Area: leases. Status: current. Result: A node keeps its timers for lagging workers across calls.

**Found by** scripts that ran real workers against the fix for `0.4/M20` (`0.4/fix6-1`, `0.4/fix6-2`, `0.4/fix6-5`).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| fix6-1 | A worker that a limit refused shared a node with another. Half of the partitions had no owner, without end | Each call replaced the node's timers with those of the laggards that it saw, and a worker does not see itself. Waiting and idle workers see none | A call keeps its own worker's timer while partitions are due to it. Calls of waiting and idle workers leave the timers alone |
| fix6-2 | On different nodes, the refused worker's share was recalled from the other again and again | With nothing free, one byte of room let it come back | It needs room for its whole share |
| fix6-5 | With `--gather` over 10 s, healthy workers were passed over | The gathering counted as lagging | A call that is gathering starts no timer |

**Cost.** What the others would release does not count as room, since it may be under other limits. So under a nearly full limit on the prefix, a worker that was passed over stays so, though an exchange might fit. Every partition then has an owner, but the shares are uneven.

**Tests.** `no_call_of_a_laggard_or_a_bystander_gives_it_more_time` and `an_idle_worker_comes_back_only_when_its_share_fits`. `a_worker_that_never_asks_leaves_no_partition_without_an_owner` now gathers first, and bounds the time from below.

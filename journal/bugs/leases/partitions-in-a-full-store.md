# Partitions were recalled in a full store, and not given back under a limit

> Area: leases. Status: current. Result: An owner keeps its surplus while nobody could take it.

**Found by** a test of [the fix for refused workers](refused-worker-was-not-passed-over.md) with real workers (0.4/clients6-1, 0.4/clients6-2, 0.4/clients6-3).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| clients6-3 | In a full store a worker started. The owner released 100 of 200 partitions, which nobody could take | Shares were evened whether or not the keys could be put again. A batch of 64 was also one too many for a session's reserve | An owner keeps its surplus while the store is full or it is at its limit. A batch is cut to what the quota admits |
| clients6-2 | A refused worker came back at once, and its partitions had no owner for 81% of the time | A comeback asked only the tenant's limits | It asks the quota too |
| clients6-1 | Under a limit with a quarter to spare, a worker that had been paused never got its share back | What the others would release was not counted as room | It is. A limit counts keys whoever wrote them |

A test of that fix found that it went by the quota at the owner's node (0.4/fix13-4). An owner at a full disk or a small replica never handed anything over. It now goes by the voters' quota, and by disks only where those stop every node. `a_worker_at_a_replica_that_alone_is_full_hands_partitions_over` shows it.

**Cost.** In a full store, or while an owner is at its limit, the shares can stay uneven. Every partition keeps its owner.

**Tests.** `nothing_is_recalled_that_nobody_could_take`, `a_worker_in_a_full_store_takes_what_its_sessions_reserve_allows`, `no_worker_comes_back_in_a_full_store` and `what_the_others_would_release_is_room_for_a_comeback`.

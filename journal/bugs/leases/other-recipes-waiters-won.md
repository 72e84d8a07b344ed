# Waiters of other recipes won after their keys had gone

> Area: leases. Status: current. Result: The guard covers the reads of `RWMutex` and of npm's client too.

**Found by** the checks of restores (`0.4/tools5-1`) and of third-party clients (`0.4/clients5-1`), as real processes.

Both recipes win by a read that finds nobody ahead. The guards on that read knew only the form that etcd's Go `Mutex` and `Election` send.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| tools5-1 | After a restore, three waiters of Go's `RWMutex` had the write lock within 0.5 s | It bounds and sorts by the last write, and not by creation | The guard against a lost history takes both forms |
| clients5-1 | A candidate of npm's `etcd3` was paused past its TTL, and later elected beside the leader | It names its key by its lease in decimal, and its range starts at the prefix and a zero byte | Both are recognised |

The decimal name alone, which the find proposed, changed nothing. Only plain reads are guarded, so no format is needed. The first script ran with `--no-rehearsal` added to its restore.

At first `locks` listed such keys too, and so showed go-zero's registrations as a lock (`0.4/fix7-9`). Only the guard now reads them, and npm's elections stay unlisted.

**Cost.** The lapsed npm campaign reports a second error, so a program that stands again on each has two keys in the line.

**Left.** An `RWMutex` waiter whose lease merely ends still wins, as on etcd. Its key is named by the time, so nothing tells it from any other leased key.

**Tests.** `a_waiter_from_a_lost_history_is_not_told_that_nobody_is_ahead`, `a_key_that_names_its_lease_in_decimal_is_a_candidates`.

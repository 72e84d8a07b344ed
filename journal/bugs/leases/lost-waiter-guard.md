# The guard against a waiter from a lost history had two holes (core-61, core-64)

> Area: leases. Status: current. Result: A range is also a queue if its oldest key since the jump has a lease.

**Found by** a test of `8aa4cdd` on real processes (core-61, core-64).

**How it showed.** After a restore, one key without a lease under a lock's name let an old waiter of etcd's `Mutex` find nobody ahead, beside the holder (core-64).
And in a cluster without leases or logins, the ten minutes of refused reads never ended (core-61).

**Cause.** A range whose oldest key had no lease passed for no lock's queue, but a restore creates the leased keys again, behind all others.
The ten minutes are counted on the lease clock, which stood still.

**Fix.** A range is also a queue if its oldest key since the jump has a lease. The clock runs until the ten minutes have passed. Neither changes what apply decides.

**Cost.** An idle leader logs ticks for those ten minutes.

**Tests.** `a_key_without_a_lease_does_not_hide_a_restored_queue`, `a_waiter_from_a_lost_history_is_not_told_that_nobody_is_ahead`.

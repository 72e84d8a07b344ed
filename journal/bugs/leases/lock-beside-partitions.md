# A lock was granted while its name's partitions had owners

> Area: leases. Status: current. Result: While a lock, a reader or a permit waits for the whole name, no partition is dealt.

**Found by** reading the manual's caveats and the journal (`0.4/M19`, `0.4/J5`), and shown by a script over the JSON gateway.

**How it showed.** A plain lock queued on a name, a worker then took four partitions, and began to leave. The lock was granted at once.

**Cause.** A lock waits only for older keys. A leaving worker deletes its claim first, and its partitions' keys were newer than the lock's.

**Fix.** While a lock, a reader or a permit waits for the whole name, no partition is dealt. A transaction that was already under way still lands, so a partition that is newer than the waiter is listed as one to release, from the first answer on. No library starts work on such a partition.

| Option | Outcome |
|---|---|
| Have the Lock call wait for newer partitions | etcd's `Mutex` and the libraries decide for themselves |
| Make the transaction conditional on no new key | Locks' keys and partitions' keys are interleaved, so workers that take theirs together would fail each other |
| Delete the claim last | Each released partition would fall to the leaver again, and older libraries would stay wrong |
| **Deal nothing, and recall what lands late** | Chosen. It needs no format |

**Cost.** While such a lock waits, a departed worker's partitions have no owner. A node of 0.4.0 still deals them.

**Tests.** `no_partition_that_is_newer_than_a_waiting_lock_is_worked_on`. The simulator's `sharing` scenario now has plain locks among the workers: without the fix 11 of 200 seeds fail, and with it none of 600.
The script demanded that the worker got its partitions, so a copy counted those that it was told to keep. That shows the bug before the fix, and not after.

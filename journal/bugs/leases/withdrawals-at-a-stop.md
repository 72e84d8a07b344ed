# A stop or a removal left waiters' keys in line, and a late withdrawal gave two holders

> Area: leases. Status: current. Result: A stopping node withdraws its waiters' keys, or saves them for its next start.

**Found by** the recorded checks (record-3, core-1) and the operator's check (operator-7). K24 has the cases that are left.

## record-3, operator-7

A node that was removed, or stopped with no majority in reach, failed its Lock calls and could not commit their withdrawals. Those
lived only in memory, so the lock later went to a client that had given up.

The node now writes them to the file `withdrawals` as it stops, for its next start, and hands them to a voter. Whoever takes one up
makes it only while somebody is ahead of the key, since by then its client may have taken the key over and hold the lock by it.

Cost: a stop with withdrawals pending takes up to 2 s longer for each voter that cannot be reached, or 8 s if it is paused. Older
builds decline the question.

## core-1

A cancelled call's withdrawal was held up on its way. Meanwhile the client locked with etcd's `Mutex` under the same lease, which
found the key and did not write it. The withdrawal then deleted it, and a second client got the lock.

From format 3 on, apply makes that transaction's put although its comparison failed, if the key is empty, has been written once, and
is named after that lease. The new mod revision disarms the withdrawal. Never withdrawing at the head of the line was rejected: a call
that timed out on a free lock would then always leave it stuck.

Cost: one more revision, at most once for a key, when `Mutex.Lock` is called again. **Left:** a client that mixes the Campaign call
with etcd's own `Election` under one lease and one value has the same race. Apply cannot compare a value that is still on disk.

## K24

After a crash, or at the head of the line, no node can know that nobody holds the lock by the key: see `withdrawals.md`.

**Tests:** `TestWaiterLeavesTheLineWhenItsNodeIsRemoved`, `TestWaiterLeavesTheLineThoughItsNodeWasTheLastToStop`,
`withdrawals::it_spares_a_key_that_a_mutex_has_taken_over`.

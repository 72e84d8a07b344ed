# A put by etcd's `Mutex` was missing from the audit stream (operator-45)

> Area: security. Status: current. Result: The reply says whether the key was taken over, and the put is then recorded.

**Found by** a test of the audit stream on real processes (operator-45).

**How it showed.** A `Mutex.Lock` that found its session's key made a revision and a watch event, but no audit record.

**Cause.** From format 3 on, that transaction makes the put of its first branch although it takes the second, to disarm a Lock
call's withdrawal. The audit stream recorded only the branch that was taken.

**Fix.** The reply says whether the key was taken over, and the put is then recorded. It costs nothing.

**Test:** `audit::writes_under_a_prefix_are_recorded_however_they_come`.

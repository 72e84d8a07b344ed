# An edge lost its waiters with its source, and left undelivered grants behind

> Area: replicas. Status: current. Result: A waiting Lock or Campaign call resumes on the next source, and the source withdraws a grant that the edge says it cannot deliver.

**Found** in the design of [edges](../../edges.md) (edge-1).

**How it showed.** A waiting call timed out whenever its edge changed source. A call that gave up while its grant was on the link kept its key, and so blocked the lock for as long as its session lived.

**Cause.** The source's call ended when it had written the grant, and the edge knew nothing of a waiter's place.

**Fix.** The source tells the edge each token, and can still undo the call until the edge says that it passes the grant on, or cancels. A broken link leaves the key, since the client may hold the lock. The edge then calls again with the token. That call takes its own key, or joins behind a key that was ahead of it, and otherwise fails with Aborted.

**What lost.** Repeating the call plainly: its client may have given up unheard, won by another call and released, and the repeat would take the lock for nobody. Withdrawing from the edge: a grant that crosses the cancellation never reaches it.

**Cost.** A waiter goes to the back if its old source withdraws the key first. A call without a lease does not resume.

**Test.** `faults/edge_locks_test.go`.

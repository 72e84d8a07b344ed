# One Lock or Campaign call undid another with the same lease

> Area: leases. Status: current. Result: A call replaces only the value that it has seen.

**Found by** the recorded check (record-1), the comparison with etcd (api-4, api-5), the access check (access-18), and reading (K14).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| record-1, api-5 | A call that had timed out landed late, and replaced a proclaimed value. Lock erased a leader's value | The call was a plain put | It is a transaction that replaces only the value that the call has seen, and tries again while the call is open. Lock keeps any value |
| record-1, K14 | A waiter with a live lease was told that its session had expired | The other call gave up, and its withdrawal deleted their common key | The waiter joins the line again, but only if a node withdrew the key |
| api-5 | A Proclaim without a lease left a leader that never expired | It put the key with lease 0 | It keeps the key's lease |
| access-18 | Refused calls used up a user's leases | The default lease was never revoked | Every path without a grant revokes it |
| api-4 | An observer of an empty election missed the next leader | It dropped the first put, and read the state again | It announces that put, and goes on from its revision |

**Why the state remembers withdrawals.** Joining again whenever the key has gone would bring back a key that its client has unlocked,
and the lock would then go to nobody. So apply notes the last 4,096 keys that a node withdrew after a repeat. The list is neither
hashed nor saved, and needs no new format. A node that lacks the entry, after a snapshot, fails the call as before.

**What is left.** The waiter that joins again loses its place, since a deleted key cannot get its create revision back. A repeat
still writes its key (api-5's third point, so that script still exits with 1): the new mod revision is all that disarms an earlier
call's withdrawal, and without it there would be two holders. `docs/compatibility.md` lists both.

Cost: a Lock or Campaign call logs about 150 bytes more.

**Tests:** `tests/go/front/candidates_test.go`.

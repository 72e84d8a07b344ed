# A Java or Python holder worked on beside its successor

> Area: clients. Status: current. Result: A grant that has ended never reads as held again.

**Found by** the check of the clients (clients-21, clients-22, and its lead about a plain key).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| clients-21 | A Python holder whose work computes missed one deposal in three | `is_held` wrote back the `False` that it had read before another thread ended the grant | It only ever writes `True` |
| clients-22 | Under a limit on writes or a NOSPACE alarm, a holder whose key was deleted was never told | It looked with a transaction that had a put, and renewals alone kept the grant | Whoever is in the line looks with a read. A grant ends two TTLs after the last read that showed its key |
| Plain key | A `put` on the leader's key blocked the election for good, with no error | Nobody looked at the keys' leases | The grant ends, and `lead` throws until the key is deleted |

**Cost.** A holder stops if reads fail for two TTLs while renewals pass. The line is read with its values, since etcd leaves leases out of a read of keys only. Waiters look every 6 s, not every 10. Holders make no write each second.

**Tests.** In `tests/go/compat/member_test.go`: "deposal stays", "deposed while writes are refused", "renewals alone keep no grant" and "plain key".

# An ended lease came back

> Area: leases. Status: current. Result: From format 3 on, such a grant carries what its node knew when it took the call: that the id had a lease, or how many chosen ids had been granted.

**Found by** the check of recorded requests (record-4).

**How it showed.** A client asked a slow replica for a lease with an id of its choice, timed out, and asked a voter. It used the
lease and revoked it. Then the first grant landed, and the revoked holder's renewals passed again.

**Cause.** Apply refused only an id that was live.

**Fix.** From format 3 on, such a grant carries what its node knew when it took the call: that the id had a lease, or how many
chosen ids had been granted. The state keeps the last 16,384 of those, and the grant lapses if its id has had a lease since. A node
that merely lagged proposes it again, but only while the call is open. So a deliberate second grant works on every node, as in etcd.

**Cost.** Up to 128 KiB of state, only where clients choose ids, and now and then a second round for such a grant.

**What cannot be fixed.** A copy that reaches a node after the lease has ended, or whose caller still seems to wait, is byte for
byte a deliberate second grant. etcd allows that, and programs that derive an id from their name do it at each restart. The store
never picks an id twice.

**Tests:** `a_late_grant_does_not_bring_an_ended_lease_back`, `a_grant_that_is_older_than_all_that_are_remembered_lapses`.

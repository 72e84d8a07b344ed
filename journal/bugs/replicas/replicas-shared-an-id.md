# Replicas that were seeded from one folder shared an id

> Area: replicas. Status: current. Result: A replica on a copied folder draws a new id.

**Found by** the check of the core (`0.4/core2-1`), and by reading the journal (`0.4/J26`).

**How it showed.** One replica restarted, and a Lock call that waited on the other lost its place.

**Cause.** A copy got a new incarnation, and kept its member id. So it took the other's run for an earlier one of its own.

**Fix.** A replica on a copied folder draws a new id. Replicas that share one already need one emptied, which is an upgrade step.

**Cost.** A replica whose folder is moved to another disk appears under a new id.

**What has no fix.** J26 also names a session that holds by the Lock call and then uses Go's `Mutex`, which waits for itself. The `Mutex` asks for the key `NAME/LEASE`, and waits for any older one. A Lock call's key must differ in each tenure, or a delayed Unlock ends the next. So only a false answer to that transaction would let it through. The page on compatibility lists it.

**Test.** `a_replica_on_a_copy_of_a_folder_takes_an_id_of_its_own_and_keeps_it`.

# A silent node without clients gave no grace

> Area: leases. Status: current. Result: Any node that falls silent stops the clock for a second.

**Found by** reasoning about [holders without a connection](holders-without-a-connection.md) (`0.4/J17`).

**Cause.** The lease clock stopped only for a silent node that had lately had clients. A holder that had just dialled another one got no time to move.

**Fix.** Any node that falls silent stops the clock for a second. For a node without clients that takes only the part of the budget above its reserve. So an idle node that keeps pausing cannot use up the grace of one that has clients.

A holder that dials a node which has long been silent gets no grace, whether that node had clients or not. [It cannot be told from a dead holder](../../grace-floor.md#the-floor).

**Cost.** The death of an unused node delays expiry by up to a second, within the same bound.

**Tests.** `lease_clock::a_node_that_falls_silent_holds_it_for_a_second_whether_or_not_it_had_clients` replaces the story that asserted no hold for an idle node, and fails without the fix. `an_idle_node_that_keeps_pausing_leaves_the_grace_of_one_with_clients` covers the budget.

# Sessions of 8 s were lost when every sync began to take 1.5 s

> Area: leases. Status: current. Result: A round whose slack has run out is repeated at once if this node's own sync has taken a second.

**Found by** the fault test's [slow disks](../consensus/slow-disks-everywhere.md) (`0.4/M21`).

**Cause.** The renewal in flight had asked for the usual slack, so it could not be acknowledged. It was repeated only once it had been applied. Each round waited for two syncs, and the client has 5.3 s.

**Fix.** A round whose slack has run out is repeated at once if this node's own sync has taken a second. The repeat asks for four times that, and shares the next sync with the first round. With syncs of 1.8 s, the answer came after 3.3 s and not 6.9 s. It is still given only within the slack that was logged.

Under overload, or in an election, the disk is not slow, so nothing is repeated early and no load is added.

**Cost.** After a sync of a second, a lease that was being renewed may get 4 s of slack, and not 2.

**Left,** as a limit: a renewal needs two syncs, so from about 2.3 s a TTL of 8 s is too short.

**Test.** `TestRenewalIsRepeatedWhileItsSyncIsStillUnderWay` fails without the fix.

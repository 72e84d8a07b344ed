# The simulator held a reprieved lease to the bound for a calm cluster

> Area: testing. Status: current. Result: The check ends any reprieve first, and keeps its bound.

**Found by** seed 771015751: "2 slow nodes of 5 delayed an expiry past the bound".

**Cause.** The slow nodes were within their budget. The log's entries show the clock standing for 2.7 s and then running at four fifths, which made more than the lease's 2.2 s.
But a lapsed holder had got through under strain just before the clients stopped, and nobody renewed after that. So [the reprieve](../../lengthened-leases.md) still stood 8 s later, and the new lease
had three TTLs. The guarantees give that case its own, later bound.

**Fix.** If the state shows a reprieve, the check first renews a lease on a calm node, and demands that this ends it. The bound is as it was. The check of grace had its own copy of that step, and now shares this one.

**Not changed.** A lease that is granted during a reprieve is covered by it, since its first renewal may be stuck in the same jam.

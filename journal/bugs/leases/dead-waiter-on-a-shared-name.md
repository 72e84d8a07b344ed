# A dead waiter blocked a shared name

> Area: leases. Status: current. Result: If a shared claim heads the line, the leader withdraws such a key once its node has been silent for the grace, unless a live Lock call waits ahead of it.

**Found by** a script that kills the node of a waiting Lock call (`0.4/core7-2`). 0.4.0 does not have it.

**How it showed.** The call waited behind readers, permits or workers. Its key stayed while one of them did, so new readers and permits waited, and no partition was dealt.

**Cause.** A silent node's unclaimed key [stays until its turn](abandoned-waiters.md), since until then it holds nobody up. That is true only of a plain lock. If the node came back to a steady crowd, it never withdrew the key itself either.

**Fix.** If a shared claim heads the line, the leader withdraws such a key once its node has been silent for the grace, unless a live Lock call waits ahead of it. Apply still checks that it is unclaimed or not first.
Each node now lists which of its processes is running. So on a shared name the leader also withdraws the keys of a process that another has replaced, whatever the crowd.

**Cost.** A Lock call on a shared name loses its place if its node is paused for over 3 s, and joins again at the end. Each listing grows by 10 bytes. A leader or relay that runs 0.4.0 drops that field.

**Test.** `TestDeadWaiterLeavesASharedNameThatIsStillHeld`. Both of its cases fail without the fix.

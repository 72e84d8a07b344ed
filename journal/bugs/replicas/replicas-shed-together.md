# Replicas that were all behind sent their clients to each other

> Area: replicas. Status: current. Result: Open: the fix broke a promise about watches, and was undone.

**Found by** the drill's `tenfold` with a failover (the third loop of K26, in [tenfold.md](../../tenfold.md)). The other two are in [bugs/replicas/replicas-misjudged.md](replicas-misjudged.md).

**Cause.** A node that was 3 s behind ended every stream, even for a lapse of a tenth of a second, and even if all the others were as far behind. Each client then
brought its watches to a node that had no room either.

**Tried, and undone.** In `96d5a2c` it keeps its streams while it still gets confirmations, and half of the other nodes that have sessions are replicas that lag. It refuses new calls as before,
so no read is staler. A node that is cut off, or alone in being behind, ends them after 3 s as before, and any node does after 6 s.

A blip of 20,000 on three voters and 20 replicas of one core each. A local patch made every replica's apply sleep for 3.8 s in each 12. One run each; all passed every check.

| Clients | Streams ended, before and after | Refusals | Ready p99 |
|---|---|---|---|
| `--go-client 2` | 19,083 and 0 | 16,591 and 328 | 7.3 and 4.0 s |
| The drill's own | 33,604 and 0, but 15,237 then left by themselves, for a late renewal | 23,227 and 15,736 | 7.4 and 5.2 s |

**Why it was undone.** In such a crowd a watch could be quiet for 6 s before it ended, and P5 promises 3. Any fix in the node must keep a stream past those 3 s, so this loop
stays. The loop costs time, and no session was lost to it. 400,000 instances were not run again.

## Load alone still costs sessions on starved voters (K27)

`TestMassExpiryOnCrowdedCoresCostsNoSession -full` lost no session in ten runs on a quiet machine, where each node has an eighth of a core. Two more failed before they counted any.
In the one whose output was kept, the test's `taskset -a` had failed, as it does if a thread ends under it. The test now pins the threads itself. Where other programs took most of that eighth too, five runs of five lost 2 to 47 of about 200. The store still had every one of those leases: the clients gave up by their own clocks.

In those runs most nodes fell 3 s behind in the same tenth of a second, so the cause is most likely one window of the expiry, 32,768 leases and keys, taking that long to apply. A renewal behind it then needs a second
round, since its slack has run out. Keeping streams would not have saved the first of those clients, whose node caught up after their time. A smaller window would hold back a whole fleet's expiry wherever commits take 130 ms.
One that starts small and follows the leader's time on the wall might do both, and was not built.

`aac0809`'s story does not count a session as lost if its replica sent it elsewhere with half of its TTL left. The story has no second node for it to go to, so that stays.

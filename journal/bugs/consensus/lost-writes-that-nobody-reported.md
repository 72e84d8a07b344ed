# Writes were lost on the way to the leader, and nobody said so

> Area: consensus. Status: current. Result: Relays are judged like any node whose writes are lost.

**Found by** scripts that drop or reject full-sized packets between real nodes (0.4/core6-1, 0.4/core6-2, 0.4/core6-3). 0.4.0 has all three.

| Find | How it showed | Cause |
|---|---|---|
| core6-2 | All clients were at replicas, and the leader lost large packets. Nothing was written for 60 s, and every session expired | A follower said that it waited only for batches of its own |
| core6-3 | A replica stayed with an idle follower that lost its writes | The same |
| core6-1 | Large packets reset the leader's connections. No follower wrote or renewed | Each resend counted as progress, and the small checks between the resets as a sound link |

**Fix.**

- A relay also waits while checks of its replicas' batches keep passing through it. It is then judged, muted and tested like any node whose writes are lost.
- Sending a missing batch again is no progress.
- A check carries its origin's count of attempts. If that has risen and the oldest batch has not come, it was lost below. Such a check neither vouches for the link that it came by, nor makes a relay wait. So each link is judged alone.

A test of that fix found that another origin's small writes still vouched for such a link (0.4/fix11-3). While any origin's batches are lost on their way from a node, only large messages from it count.

The scripts now commit again within 4 s. No message or stored byte changed.

**Rejected.** Summing the replicas' own reports would blame a source for its replica's link. Ignoring every check of a batch that the leader lacks would depose it under overload, when its answer to that check is slow.

**Cost.** A look for each run of batches through a map that is empty unless some are overdue.

**Tests.** `stories/lost_writes.rs`. All three fail without the fix.

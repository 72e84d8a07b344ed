# Holders that connect only to renew got no grace

> Area: leases. Status: current. Result: A grant or a renewal counts as a client for its TTL.

**Found by** asking whether a closed connection shows that a holder has gone, for [the floor of leadership lag](../../grace-floor.md).

**How it showed.** Holders took leases of 8 s through a follower's JSON gateway, with a new connection for each call, and renewed after 7 s. The follower was paused just before.
The lease clock did not stop, so their leases lasted 8.3 s. All four that waited 2 s before trying another node lost theirs. With one unrelated connection open on that follower, leases lasted 9.2 s and those four survived.

**Cause.** A node had clients only if it had found a connection open within the last second, and it looked every 50 ms.

| Option | Verdict |
|---|---|
| Count every accepted connection for that second | Not built. A holder is away for longer between renewals, and a health check is no holder |
| Give grace for every silent node | Not built. An unused replica's death would delay every leadership |
| A grant or a renewal counts as a client for its TTL, up to a minute | Kept. It adds a comparison and a store to each renewal, and changes no message or format |

Without the limit of a minute, one key with a TTL of a year would make an idle node count among those with clients for that year.

**What is left.** A holder gets no grace from a silent follower that has had no connection, grant or renewal lately. That takes a holder that picks such a node for the first time, or renews less than once a minute.

**Test.** `TestHolderWithoutAConnectionGetsGrace`. Its two cases with a follower fail without the fix. The simulator does not run the front end, so it does not cover this.

# A few clients on a slow path kept others from listing

> Area: overload. Status: current. Result: While replies are abandoned and the link shows no queue, a reply also stands in a second line if its address has had no slow reply for a minute.

**Found by** the check of [the gate on long lists](lists-finished-for-nobody.md), which caused it (0.4/load3-1). 20 clients on a
link of 1 MB/s kept giving up on lists of 1.2 MB. A first fix let much lighter replies pass. With the script's near clients listing
500 kB and not 20 kB, they still got 66 of 600 lists from an idle node.

**Cause.** An abandoned reply counts as a sign of congestion, since a full link does not always show in the pings. Slow replies then keep
their places, and two fill the gate.

**Fix.** While replies are abandoned and the link shows no queue, a reply also stands in a second line if its address has had no slow
reply for a minute. That line has a gate of its own, so it lets through only what it lately finished, and at least 1 MiB. The near
clients now get 600 of 600. Light replies used to pass with no bound at all, and now have such a line too.

**Not built.** Clearing the sign when one reply leaves quickly: on a full link some do, and the whole line would then begin. Judging by
connection: a client that dials anew would be new each time.

**A second fix, for one address.** Clients that reached the node from the slow ones' address, as through NAT, still got 61 of 600. So did
others while many slow addresses came in turn. A third line now takes a connection whose round trip, as the kernel has it, is under a
quarter of that of the last slow reply, or whose own last long reply was quick. It is a line of its own because a slow client's round trip can
be out of date, and must not then block the second.

| The slow clients' path, all behind one address | Lists of ten near clients | Of one that dials anew each time |
|---|---|---|
| 1 MB/s with a queue, before | 61 of 600 | 5 |
| The same, now | 600 | 60 of 60 |
| Policed to 200 kB/s, with no queue | 500 | 48 |
| Loses every large packet | 570 | 7 |

**Cost.** On a full link that no ping shows, four heavy replies may be under way where there were two. A long reply takes one more system call every 10 ms.

**What is left** is the last row, which the listed script now shows. A new connection with the slow ones' address and round trip looks, until its reply
is under way, just like one of them that has dialled anew. Letting every such connection begin at once is what
[made every list late](lists-finished-for-nobody.md) on a full link. So its first long reply waits in the usual line.

**Tests.** `TestClientsOnASlowPathKeepNoOtherFromListing`, which fails without the first fix, `slow_addresses_hold_no_others_back_unless_the_link_is_full`
and `a_slow_address_holds_no_connection_back_that_is_nearer_or_was_quick`. Only the script runs the second fix on a real link.

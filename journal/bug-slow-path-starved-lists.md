# A few clients on a slow path kept others from listing

**Found by** the check of [the gate on long lists](bug-lists-finished-for-nobody.md), which caused it (0.4/load3-1). 20 clients on a
link of 1 MB/s kept giving up on lists of 1.2 MB. A first fix let much lighter replies pass. With the script's near clients listing
500 kB and not 20 kB, they still got 66 of 600 lists from an idle node.

**Cause.** An abandoned reply counts as a sign of congestion, since a full link does not always show in the pings. Slow replies then keep
their places, and two fill the gate.

**Fix.** While replies are abandoned and the link shows no queue, a reply also stands in a second line if its address has had no slow
reply for a minute. That line has a gate of its own, so it lets through only what it lately finished, and at least 1 MiB. The near
clients now get 600 of 600. Light replies used to pass with no bound at all, and now have such a line too.

**Not built.** Clearing the sign when one reply leaves quickly: on a full link some do, and the whole line would then begin. Judging by
connection: a client that dials anew would be new each time.

**Cost.** On a full link that no ping shows, three heavy replies may be under way where there were two.

**What is left.** Clients that reach the node from the slow ones' address, as through NAT, still wait: 20 of 600. The listed script now
shows that case. Each slow address also holds the second line once, for up to 5 s, before it is known.

**Tests.** `TestClientsOnASlowPathKeepNoOtherFromListing`, which fails without the fix, and `slow_addresses_hold_no_others_back_unless_the_link_is_full`.

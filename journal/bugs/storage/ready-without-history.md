# A node was ready before it had its history (K8)

> Area: storage. Status: current. Result: A new check, `history`, fails from a member's start until it has the history that others offer.

**Found by** a review of the manual's procedures, and shown on real processes.

**How it showed.** Three disks were replaced in turn, each once the last node passed `/readyz`. Each new node
served from a snapshot, and its source was wiped before the history had been fetched. A change of a minute
ago was then on no node.

**Cause.** `/readyz` ignored gaps, since failing it for every gap could take a whole serving cluster out of its
load balancers: all nodes may lack a revision while its holder is down, or each may lack a different one.

**Fix.** A new check, `history`, fails from a member's start until it has the history that others offer. It
cannot take a serving cluster out:

| Case | The check |
|---|---|
| A gap opens on a node that has passed | Goes on passing. `status` reports the gap |
| Nobody offers the gap, or the disk has no room for it | Passes. A silent member is waited for 5 s |
| It is offered, but does not arrive | Passes after 10 s without progress, unless the peer is busy with another node |
| More voters would wait than are ready | Passes on the last to ask, so every majority has a ready node |
| A replica | Passes. No member fetches from one, and new replicas take turns for minutes |

The first version waited for ever for a gap that `76c9deb` cannot send (state-2), and for one in the middle of history that did not fit
(state-3). The tester of the fix found both on real processes.

Members say in their `Holdings` whether they wait. An older build does not, and counts as ready, which it is.

**Cost.** A member that starts from a snapshot stays out of its load balancer while it fetches: about 4 s for
800 MB on loopback. It answers clients that reach it all the same.

**Tests.** `a_member_is_not_ready_until_it_has_the_history_that_others_offer`,
`most_members_never_wait_for_history_and_none_waits_long_for_a_silent_one`,
`a_member_does_not_wait_for_history_that_cannot_be_sent`, `a_member_does_not_wait_for_history_that_it_has_no_room_for`.

# A change of members was acted on before the voters had saved it

> Area: consensus. Status: current. Result: Each node tracks the newest membership whose commit it has synced.

**Found** by the power tester's power-cut script (power-1) and the members tester's (members-13, which is K18).

**How it showed.** A removed member stopped, the other lost power, and it then waited for the removed one for ever. Or a promotion was acknowledged, the leader was lost, and the two that were left still counted on it.

**Cause.** A change takes effect on a node when it knows that the entry is committed. The call, the removed node and the new voter all went ahead when that knowledge was only in memory, or only on the leader.

**Fix.** Each node tracks the newest membership whose commit it has synced.

- An answer to a survey names it, and a removed node waits for a majority of those. No answer is held for it, so a stalled disk blocks no start.
- `member remove` and `member promote` commit one empty entry before they answer. Whoever synced that has synced the commit of the change, in every release.
- A node that the leader promotes unasked serves only once it has saved its own vote, and the others learn the membership from it.

Changes still take effect when committed. Taking them when logged would make mixed builds count different majorities.

**What is left.** If the leader of two voters is lost for good between committing a promotion and anyone hearing of it, the other still waits. Nothing has been acknowledged then and the third does not serve as a voter, so that is the loss of one of two. The survivor could perhaps act on a promotion that it has only logged, since of two voters nobody can overwrite what the follower holds. That was not built: it would move the end of the time in which a loss stops the cluster by one round trip, and add a second rule for when a change counts.

**Cost.** One more commit for a removal or a promotion, which is awaited for up to 21 s, and one sync before a new voter serves.

**Tests.** `stories/members.rs`: `a_removed_leader_stays_until_the_other_has_synced_the_removal` and `the_leader_may_be_lost_as_soon_as_a_new_voter_serves`. `a_wiped_first_node_that_founded_again_unheard_stops_when_its_cluster_returns` no longer writes first to step around it.

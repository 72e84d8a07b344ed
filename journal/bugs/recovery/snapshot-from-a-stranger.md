# A member never got its snapshot from a leader that it did not know

> Area: recovery. Status: current. Result: With each request for a snapshot a node shows its membership to that peer, which answers with a newer one.

**Found** by the members tester's random faults and script (members-7).

**How it showed.** A voter was paused while another's disk was replaced. The rebuilt node came to lead and trimmed its log. The voter woke, heard the leader, and logged "not connected" each second for ever. With two more voters stopped, a connected majority committed nothing.

**Cause.** A node calls only the members that it knows, and it asked only the leader for a snapshot. Nothing taught it the membership while it heard a leader.

**Fix.** With each request for a snapshot a node shows its membership to that peer, which answers with a newer one. After three requests the other voters get every second turn, so a leader that cannot give one holds nobody up. A node without a leader also asks whoever names a newer version.

**Cost.** One small message a second while a snapshot is wanted.

**Tests.** `stories/batches.rs`: `a_follower_gets_a_snapshot_from_a_leader_that_joined_while_it_was_paused` and `a_follower_takes_a_snapshot_from_another_if_the_leader_gives_none`. The simulator let any node call any other, which hid this. It now knows only its members' addresses, and deals the fault `Away`.

# Sessions that moved were passed over in the line of handshakes

> Area: serving. Status: current. Result: A shard counts the connections that turn out to be an instance's from elsewhere.

**Found by** a blip with two of five voters cut off, on separate machines and in the storm model (K25). [two-cut-off.md](../../two-cut-off.md) has the runs.

The model's two scenarios had lost no session in 32 seeds since `75ea3aa`, though nothing checked that. With the cut at 25 s
in place of 20, six seeds of seven still lost some, and a trace of each lost client showed the same as the real runs had.

**Cause.** Once the oldest handshake has waited 1 s, the newest goes first, which is right for a flood. But the sessions of two dead nodes
make such a line too. Those who were passed over waited out their dial's 2.5 s, after 5 s at the dead nodes, when 0.3 s more would have served them.

**Fix.** A shard counts the connections that turn out to be an instance's from elsewhere. While those are over a quarter of its handshakes,
the line stays in order, with its double turns, for 2 s.

| Cut at 25 s, seeds 1 to 7 | Clients with a session whose dial timed out at a live node | Sessions lost |
|---|---|---|
| Before | 383, 365, 139, 10, 9, 0, 129 | 7, 1, 1, 5, 0, 1, 1 |
| After | 0, 0, 0, 0, 3, 0, 0 | 0, 0, 0, 5, 0, 1, 1 |

Each of the seven that are left had its grant on the way at the instant of the cut. The model allows such a session 5 s, and credits it none of the time for
which the lease clock stops. They were renewed after 5.1 to 5.5 s, where the store gives over 8. The model's accounts were not changed.

**Left.** Three nodes that cannot make the handshakes of the other two's clients within 2 s can still lose sessions. The fix has had no run on separate machines.

**Cost.** Beside moving sessions, a flood is met a second later.

**Tests.** `two_nodes_cut_off_in_a_blip_cost_no_session_with_any_seed` and `sessions_that_move_are_not_passed_over_in_the_line_of_handshakes`
in `storms.rs`, and a unit test in `handshakes.rs`.

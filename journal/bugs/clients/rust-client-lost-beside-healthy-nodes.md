# The Rust client lost sessions and jobs beside healthy nodes

> Area: clients. Status: current. Result: A tenant's limit is marked as such, and a dead node is no reason to move.

**Found by** testers' scripts (rust-3, rust-9, rust-13).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one node down, a write over a tenant's rate cost the client its session | It took the hint for the node's, left, and dialled only the dead node | Nodes add `tidewater-limited`, and the client then stays. For older nodes: a dead node is no reason to move, and a client with a session dials avoided nodes last. One without does not, or admission would be undone | `a_tenants_limit_is_waited_out_on_the_same_node`, `a_client_with_a_session_returns_to_a_node_that_asked_it_to_stay_away` |
| `lock` killed its job in an outage just under 0.45 TTL | Only 0.017 TTL was left to recover in, and a pause between attempts took up to 1 s | Pauses shrink as doubt comes near, and `lock` renews five times in each TTL, which leaves 0.15 | `a_pause_ends_within_the_time_that_is_left` |
| One name for three nodes never got past a paused first address | Only the TCP handshake was raced | The race runs up to the health check | `an_address_that_accepts_and_says_nothing_does_not_win` |

`lock --wait` with a vast `--timeout` also panicked, on a sum that overflowed.

**Cost.** `lock` and `elect` send five renewals where they sent three. A node that takes over 0.5 s to greet has the name's next address dialled beside it.

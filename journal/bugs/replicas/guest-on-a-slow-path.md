# A guest on a slow path was never moved while the followers had queues

> Area: replicas. Status: current. Result: A follower takes a replica that has kept asking.

**Found by** [a check of the tiers](../../breaking-tiers-and-sharing.md), from reading (0.4/J16). A story now shows it: a replica that cannot reach its relay is a guest
at a follower, that path turns slow, and every follower's link has a queue from other traffic. The replica stayed there, and did not serve.

**Cause.** A follower with a queue took in only a replica that had stopped serving in its assigned place. Guests that move among crowded followers keep the tiers from forming again.

**Fix.** It also takes a guest that has been asking for four source timeouts, as the only one of its source's replicas that does not serve.

| Also take a guest that does not serve | The story of crowded followers, which allows 15 s |
|---|---|
| If it is the only such replica at its source | Failed |
| If no source has two | Failed |
| If every other replica serves | Failed, at 18.6 s against 10.8 s |
| The same, and a replica that is told to wait does not count its feed as slow | Failed |
| If it has asked for four source timeouts, alone or not | Failed |
| **If it has been the only one at its source for four source timeouts** | Passes |

## Several guests at one follower

That left two at one follower, which passed for a crowd. But a crowded source brings its replicas back one after another. So a guest is now taken once the number that lag at its source has not fallen for four source timeouts. For a lone guest that is the same rule.

Each option ran with eight seeds, apart from the guests of the first three rows.

| The wait of four source timeouts | The crowd's tiers form again | Two guests serve |
|---|---|---|
| Only for a lone guest | In 5.9 to 13.4 s, and once 33 s | Never |
| For each replica that lags there | The same | Not in 20 s |
| For every two of them | Once 18.5 s for 10.7, and once not in 40 s | In 20 s |
| Begins again when one more serves there | Twice not in 40 s | In 12 to 13 s |
| **Begins again when fewer lag there** | The same as the first row, in every seed | In 12 to 20.3 s, and four in 30 s |

**Cost.** Such a guest is out of service for 8 s before it moves, and for up to 8 s more for each that moves before it.

**Tests.** `a_guest_whose_path_turns_slow_finds_another_follower_although_all_have_queues` and `several_guests_whose_paths_turn_slow_do_so_too`. The rule has not run on real processes.

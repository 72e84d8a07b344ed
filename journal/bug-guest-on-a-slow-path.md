# A guest on a slow path was never moved while the followers had queues

**Found by** [a check of the tiers](breaking-tiers-and-sharing.md), from reading (0.4/J16). A story now shows it: a replica that cannot reach its relay is a guest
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

**Cost.** Such a guest is out of service for that long before it moves.

**What is left.** Two at one follower that do not serve pass for a crowd, and wait until the queues or the paths clear. `two_guests_whose_paths_turn_slow_do_so_too` is expected to fail.

**Test.** `a_guest_whose_path_turns_slow_finds_another_follower_although_all_have_queues`. It has not run on real processes.

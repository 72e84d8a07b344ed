# Starved nodes abstained, so the lease clock ran on

> Area: consensus. Status: current. Result: A node also counts once its own clock shows that it has run for 75 ms since its last burst.

**Found by** `TestExpiryResumesWhenMostNodesAreNoLongerInTrouble/die`, which failed once on `8fff7e1e` with "the clock was not held for most nodes". The test is unchanged.

**How it showed.** Three of five nodes ran for 0.1 s in every 1.3 s. The clock should stop while they are silent. A build that logged each load report showed, in 126 such clusters, two ways in which a starved replica was left out of the count.

**Causes.**
- A node counted only once it had reported for 75 ms without a silence. One that was starved from its start sent a single report in each turn, so it never did.
- A replica abstains for 1.3 s after it changes its source, until the former one has forgotten it. It measured that on the clock that leaves out its pauses, which made it over 5 s.

**Fix.** A node also counts once its own clock shows that it has run for 75 ms since its last burst. Late copies of one burst do not show that. Pauses count towards the 1.3 s.

**Cost.** Two late reports from a node that has left, sent 75 ms apart, now count it for 1.3 s even if they come far apart, unless the topology shows its move. That can only delay an expiry.

**Tests.** `a_node_that_has_always_been_starved_counts_from_its_second_burst` and `a_replica_that_moves_as_it_starves_is_soon_counted_again`. With the fix, an abandoned lease of 8 s had 4 s or more left after 14.2 s of that fault in each of 180 real clusters. Without it, 3 of 48 had less.

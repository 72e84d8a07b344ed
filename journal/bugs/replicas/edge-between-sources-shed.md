# An edge that was between two sources sent clients away

> Area: replicas. Status: current. Result: An edge is out of reach only while its control links bring no word from a source that serves.

**Found by** `TestSessionsAndWatchesOnAnEdgeOutliveItsSources`, which failed 12 of 40 runs: the watch ended with "this node or its network is slow".

**Cause.** An edge counted as out of reach if it had no source and was 0.7 s stale. It leaves a silent source after 1.5 s, so it was that stale already, for the 25 ms or more in which it chose the next. If it judged itself just then, it ended the calls and streams of every client that was starting. All the edges of one source do so together.

**Wrong guess.** That the edge was taken for late or stuttering. It never asked for a permit.

**Fix.** It must also have heard from no serving source for 0.5 s. An edge whose network is cut, or whose sources are all gone, sends starts away as soon as before.

**Rejected.** Counting 0.7 s from the loss of the source. A cut-off edge would keep its starts that much longer, and a healthy one would still shed them when a busy follower's offer came late.

**Test.** That one, and `an_edge_sends_starts_away_only_once_it_has_lost_every_source`.

# An edge that was between two sources sent clients away

> Area: replicas. Status: current. Result: An edge is out of reach only while its control links bring no word from a source that serves.

**Found by** `TestSessionsAndWatchesOnAnEdgeOutliveItsSources`, which failed 12 of 40 runs: the watch ended with "this node or its network is slow".

**Cause.** An edge counted as out of reach if it had no source and was 0.7 s stale. It leaves a silent source after 1.5 s, so it was that stale already, for the 25 ms or more in which it chose the next. If it judged itself just then, it ended the calls and streams of every client that was starting. All the edges of one source do so together.

**Wrong guess.** That the edge was taken for late or stuttering. It never asked for a permit.

**Fix.** It must also have heard from no serving source for 0.5 s. An edge whose network is cut, or whose sources are all gone, sends starts away as soon as before.

**Rejected.** Counting 0.7 s from the loss of the source. A cut-off edge would keep its starts that much longer, and a healthy one would still shed them when a busy follower's offer came late.

**The price.** An edge that hears a serving voter but is not fed keeps its starts until it is 3 s stale, and then sends everyone away. Each row is one run, with three voters, two edges and 22 sessions of 8 s on etcd's client. Every record passed its checks. No session was lost in the rows with a leader; the last row's were not judged.

| The edge | A starting client's watch ended after | Before the fix | A settled client's |
|---|---|---|---|
| Is cut off, or hears nothing | 1.55 s | Not run | 3.0 s |
| Has slow links that are reset every 100 or 300 ms | 1.0 s | Not run | 3.1 to 3.2 s |
| Is not heard | 2.9 s | 3.0 s | 2.9 s |
| Gets only small packets | 3.0 s | 1.5 s | 3.0 s |
| Is in a minority with the old leader | 3.05 s | 1.6 s | 3.05 s |
| Reaches every voter, and they cannot reach each other | 3.0 s | 3.0 s | 3.0 s |

**Test.** That one, and `an_edge_sends_starts_away_only_once_it_has_lost_every_source`.

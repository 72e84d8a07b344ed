# Edges held a source's start against it

> Area: replicas. Status: current. Result: A source's lag counts only once it has served on that link.

An edge remembers each source's worst lag for about half a minute. It also counted what a restarted voter reported while it caught up, so the other followers and the leader kept its share of edges.

`TestEdgesSpreadOverTheFollowers` showed it: a restarted follower had no edge for 57 s. The test of the cause is `a_restarted_follower_is_not_remembered_for_its_start`.

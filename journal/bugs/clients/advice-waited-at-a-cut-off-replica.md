# A search on advice waited at a replica that was cut off

> Area: clients. Status: current. Result: A late Go session looks once past a node that does not greet. More holders still doubt than with 0.5.0.

**Found by** cutting seven local replicas off from the voters, which were the remote endpoints of 80 Go instances with a TTL of 8 s.

A cut-off replica answers knocks and withholds its greeting, as a full node does. 0.5.0 dialled on after 0.9 s, and so reached the other site.
Under [the budget](../../client-budget.md), a search on advice made no looks, and waited there.

| The module | Sessions in doubt, in each run. None was lost |
|---|---|
| 0.5.0 | 7, 7 |
| One budget | 58, 58, 60 |
| **A late session looks once, after a sixteenth of its TTL** | 27, 27 |
| And takes `this node has lost touch with the cluster` as it takes `no leader` | 10, 14, 24 |

The look is bounded by the advice that began the search, which the budget rations. The last row was left out, because a node that is only far behind
can say the same, and late clients would then move every 2 s under overload. A node that said which of the two it is would settle that.
The Rust client has no such look, and 14 to 22 of its 80 doubted.

**Test.** `TestALateSessionThatActsOnAdviceLooksOncePastANodeThatDoesNotGreet`.

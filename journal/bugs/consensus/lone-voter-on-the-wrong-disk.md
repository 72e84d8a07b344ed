# One voter on the wrong disk stopped the four members that were right

> Area: consensus. Status: current. Result: A node takes itself for the stranger only if most of all who are to vote differ from it.

**Found by** the simulator, in seed 771013253 of over 15,000.

**Cause.** A restored cluster begins with one voter, and the other members await their votes. That voter started on another cluster's folders before the rest had learnt of a promotion.
A node counted only voters, so one stranger was a majority of one. The members with the right data stopped, and said that most members had different data and that their folders should be moved away.
Nothing was lost or answered wrongly, but an operator who obeyed would have removed the good copies.

**Fix.** The strangers must also be most of the members that vote or await a vote. The others now wait, as they do for any voter that is away, and the stranger stops.

| Option | Verdict |
|---|---|
| Excuse it in the simulator, since the only voter was lost | No. The advice was false |
| Count all members in place of the voters | Learners that never vote could then outnumber a working majority |
| **Both majorities** | It stops no node that did not stop before |

**Tests.** `a_restored_clusters_only_voter_on_the_wrong_disk_outnumbers_nobody`, and the seed.

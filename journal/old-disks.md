# Letting a node with an old or empty disk back in

> Area: recovery. Status: current. Result: Every start surveys the other voters. Its timed pass was later removed.

The timed pass below has since been removed: see [bare-majority.md](bare-majority.md).

## The problem

A rolled-back disk looks healthy. The starting design: at every start ask the peers for their terms and last entries, go on with three answers of four, vote only in later terms and for logs as good as the best reported, and go ahead after a bounded wait if there is no evidence. Writing out the argument showed five holes in that. `docs/guarantees.md` has the result.

## The holes, and the options for each

**An acknowledgement from before the rollback can complete a majority afterwards.** X acknowledges an entry, forgets, and asks three nodes that lack it. One of them then receives it, and the leader, whom X never asked, commits on itself, that node and X's ghost. X then elects a node without the entry.

- Always move the three to a later term first: an election at every restart.
- Crash vectors, where every acknowledgement says which restarts its sender has heard of: needs an order on restarts, which a rolled-back counter cannot give.
- Chosen: if the leader answers, its log covers the ghost. If not, fence the three into a later term, which a node refuses while it hears a leader. A rolling restart of followers causes no election.

**A vote for a candidate whom nobody else has heard.** No answer shows the term in which X voted. Abstaining one term beyond the highest reported is not enough, because raft-rs grants a pre-vote for any later term without recording it. Making pre-votes raise the term would let two cut-off followers unseat the leader on their return. Chosen: a node syncs the highest term that it has pre-voted for, beside its term, and reports it. That adds one sync to an election, and handovers must pre-vote too. When everyone answers, real terms are enough.

**Two rolled-back nodes vouch for each other.** Two of five is a minority, so it is in scope. Only nodes that have finished their own recovery count as witnesses, unless everyone answers. The price: four nodes restarting while one stays down wait the full 3 s.

**The wait.** Counted from the start, it lets a node that was isolated for 3 s go ahead with no answers at all. It counts only while a majority is answering.

**A floor that only a dead node reaches.** After a blackout all five take the best log as their floor. If its owner dies before the election, the other four could never vote. Any survey since the start is valid, so a node without a leader keeps surveying and uses the latest floor.

## The leader's record

Rejoining under a new id needs a change of membership, so a quorum and a new identity for monitoring. Instead the leader forgets what a follower acknowledged when that follower rejects an entry at or below it. Resetting once, when the survey arrives, is not enough: a late acknowledgement would raise the record again. raft-rs's heartbeat tells a follower to commit by index alone, which panics on a shorter log and would commit the wrong entry on a different one. That field is ignored, and commits are announced with their term.

## What I missed

A folder from an earlier cluster with the same flags. It has the same cluster id, member ids and early terms, so it passed the survey and served the other cluster's data. The fault test found it. The first leader now commits a random lineage that every message carries.

Flags that name only members that are gone. The fault test wiped a member after all the others in its `--initial-cluster` had been replaced. It asked the dead addresses for 20 s and stopped, while the real members dialled it. An empty node that the named peers do not place now listens, and asks whoever dials it. Heeding any caller with the same token was the simple option, but most clusters share the default token, and one that still lists a recycled address would capture the node. So the flags must give the caller's cluster id or, for a node that must join, a token that someone chose. I expected a wiped founder to be stuck too, but it computes the right ids and its test passed without the change. It failed once a former member was also started empty, which makes a majority of the old flags, so founders listen as well. The price is half a second at a cluster's first start.

A member that dials but is not heard. A wiped first node founded a second cluster if its call back failed, or if a connection that said nothing took up the half second. Callers are now heard side by side and to the end, and one that the flags do not name must answer before anything is founded. A review found both while chasing a flaky test, whose own cause was harmless: in 2 of 48 runs on two crowded cores, the leader refused to add the third voter before it could count on the second. A new voter now serves only after the leader has seen it sound and promoted it, which `a_third_voter_may_be_added_as_soon_as_the_second_serves` pins, and 96 runs on two crowded cores met no refusal.

## Is each rule needed, and is it tested?

Each rule was removed in turn, and the tests run. The first pass, of 1,000 seeds, caught only the first five rows. I then made the simulator aim faults at elections, and wrote a scenario for each of the others.

| Rule removed | Seeds that failed | A scenario fails |
|---|---|---|
| The fence | 2 of 2,000 | yes |
| The floor | 22 of 1,000 | yes |
| Ignoring a heartbeat's commit index | 180 of 1,000 | no |
| Read replies name the run that asked | 238 of 1,000 | no |
| Batches name their term | 44 of 1,000 | no |
| Abstaining in the reported term | 6 of 2,000 | yes |
| Only sound nodes are witnesses | 1 of 2,000 | yes |
| Reporting pre-voted terms | 0 of 2,000 | yes |
| Answers name the run that asked | 0 of 2,000 | yes |
| A vote waits for its sync | 0 of 2,000 | yes |
| A lone voter syncs its term before sending | 0 of 2,000 | yes |
| Two logged changes prove the first | 0 of 2,000 | yes |

So a few thousand passing seeds say little about the last five rows. They rest on the argument and the scenarios.

## Left open

A member that was never started cannot tell that from having been wiped. Recording in the log which members have ever taken part would settle it; I did not build that.

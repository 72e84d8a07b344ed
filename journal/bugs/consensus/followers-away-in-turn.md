# Followers that were away in turn caused an election (0.4/raft-4)

> Area: consensus. Status: current. Result: The count of stalls is capped by the beats at which no majority was prompt.

**Found by** fault tests on real processes.

**How it showed.** Each follower of three voters was stopped for 1.4 s, as in a quick rolling restart. The leader gave way, though a majority had answered it promptly throughout.

**Cause.** The leader counted each link's overdue beats by itself, and took the median.

**Fix.** That count is now capped at five times the beats at which no majority was prompt.

Counting only those beats hides a lossy leader, whose links seldom stall together. These are the times until a leader that loses 35% of its packets is replaced, in the consensus tests' network, with three voters and 100 seeds:

| Cap | Median | 90th percentile | Worst | Followers away in turn |
|---|---|---|---|---|
| None, as before | 2.7 s | 4.3 s | 6.2 s | An election |
| 1 | 3.6 s | 5.3 s | 9.1 s | None |
| 3 | 2.8 s | 4.3 s | 6.2 s | None |
| **5** | 2.7 s | 4.3 s | 6.2 s | None |
| 9 | 2.7 s | 4.3 s | 6.2 s | None |

I first chose 3, but one seed of `a_leader_whose_link_alone_is_bad_gives_way_for_good` then missed its 5 s. With 9, one late beat while the other follower is away would be enough for an election.

**Cost.** With five voters, the 90th percentile rose from 3.6 to 3.7 s.

**Test.** `links::followers_that_are_away_in_turn_cause_no_election`.

# Each commit was broadcast twice after an election

> Area: consensus. Status: current. Result: raft-rs ignored `skip_bcast_commit` after any election, which cost 20 to 32% more messages.

**Found by** reading raft-rs beside our use of it. No test or benchmark showed it: each founded its cluster, and the first leader is spared.

**Cause.** A new leader sets `pending_conf_index` to its last index, in case an inherited entry changes the members. Until its applied index has passed that, raft-rs sends an empty append to every follower at each commit. We never tell it of an applied index. Followers answer those appends, and the core sends its own notice too.

**Fix.** `Raft::take_office` zeroes the field.

| Messages for 1,000 entries, five voters, in `commit_cost.rs` | First leader | After a failover | With the fix |
|---|---|---|---|
| Lone writes | 12,528 | 16,528 | 12,528 |
| Three batches in each entry | 10,590 | 12,684 | Within 1% of the first |

Reporting the applied index to raft-rs would also work, but keeps the broadcast until apply catches up, just when a failover is busiest.

**Changes of members stay safe.** raft-rs reads the field in three places: to refuse a second proposed change, to leave a joint configuration, and for this broadcast. We use neither of the first two. `may_change_members` allows one change at a time, and only after the leader has committed in its term. No promise rests on when a follower hears of a commit: a log with two changes proves that the first is committed. Progress does, and has the core's notice, the last notice to a removed member, and the empty append after each heartbeat. The first leader of every cluster has always run so.

The simulator had mostly run with the broadcast on, so its past seeds said little about this. 1,100 fresh ones passed with the fix.

# Nodes that could not work passed for healthy

> Area: operations. Status: current. Result: A node whose writes get nowhere is told so by its upstream.

**Found** by the core and operator testers' scripts.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| core-13 | A follower that lost its large outgoing packets stayed ready, and its clients' sessions expired | Reads are confirmed by small messages, while renewals wait behind a large write | Its upstream tells it when it has waited 2 s and no byte of its batches or checks has come. It then [serves nobody](../consensus/mute-that-lapsed.md). Slow disks or a slow link cannot cause that |
| operator-21 | `status` exited with 0 beside a hung disk, and on a cluster that committed nothing | Nothing reported either | A node names as a problem a sync, or as leader a commit, that has taken 5 s |
| operator-22 | Members were moved one by one to URLs that led nowhere, until none could reach another | Both ends dial, which hides a dead URL | A member reports one that is up and cannot be dialled. An update is refused if another voter cannot be dialled and no majority would be left |
| operator-25 | `member lead` said "not applied", and the leadership moved | Every time-out passed for a refusal | Once the leader has been reached, a failure exits with 4 |
| core-14 | Without a majority, reads waited 14 s | A round's 7 s began only when it got its turn | They begin with its first read |
| core-15 | A member never got a snapshot from a leader that could not be dialled | It asked nobody else | [The voters take turns](../recovery/snapshot-from-a-stranger.md). If only that leader is left, it [calls back](../consensus/peer-that-cannot-be-dialled.md) |

The first fix for core-13 waited a fixed 2 s, which with long timeouts is less than the gap between checks: one slow commit muted both followers and moved the leader (progress-21, found by the progress tester's script). A node now checks more often while it waits, and serves again as soon as the write that it waited for commits.

**Cost.** `member update` first dials the voters, for up to 3 s. Updating several members before restarting any is refused. core-13's fix needs format 3.

**Tests.** `stories/headway.rs`: `with_long_timeouts_one_slow_commit_mutes_nobody`, `a_node_serves_again_once_the_write_that_it_waited_for_commits`, `a_node_whose_large_writes_are_lost_serves_nobody_while_they_are` and `writes_that_wait_for_disks_mute_nobody_and_show_as_a_stall`. `a_voter_is_not_moved_while_another_does_not_answer_at_its_url`, `a_handover_that_times_out_is_not_reported_as_refused` and `a_read_that_waits_for_a_turn_times_out_no_later`.

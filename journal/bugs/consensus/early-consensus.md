# Bugs found in consensus and by the simulator

> Area: consensus. Status: current. Result: A table of early bugs, with their causes and tests.

Tests are in `crates/consensus/tests/stories`. A seed means something only at the commit that it failed on.

| Found by | What happened | Cause | Regression test |
|---|---|---|---|
| The simulator, seed 9120 at `34a8958` | A cluster growing from one voter to two waited for ever after a power cut. | The first voter had forgotten that the change was committed and reported it as under way, so the second wanted one more witness than existed. Answers now give the change itself. | `a_second_voter_joins_a_first_that_has_forgotten_that_the_change_committed` |
| The simulator, seed 8937 at `34a8958` | Three of five nodes ended up lost, and waited for ever. | A wiped node reported itself recovered before its disk said so. Another was wiped on the strength of that, and the first then lost power. | `a_node_is_recovering_until_its_disk_says_that_it_is_not` |
| The simulator, seed 3967 at `fae818e` | A lone node could not start: its checkpoint did not match its own hash. With peers it repaired itself, unnoticed until seed 44329; a loss that no fault explains now fails the run. | A key was deleted and made again between a base checkpoint and a delta, the node restarted, and the key was deleted again. The restart forgot the first deletion, so the next delta let the base's copy come back. It took 4,000 seeds because the simulated state was too small for deltas to last; half the seeds now carry ballast. | `a_key_made_again_before_a_restart_can_still_be_deleted`, in `crates/node` |
| The simulator, seeds 19673 and 23329 at `fae818e` | After a removal, the others waited for ever for the removed member, with one of their own empty. | Only the removed leader knew that the change had committed, or the others forgot in a power cut. A removed node now stays until a majority knows, and the commit of a change is synced at once. | `a_removed_leader_stays_until_the_others_know`, `the_commit_of_a_change_is_synced_at_once` |
| The simulator, seed 32903 at `fae818e` | A new second voter waited for ever. | A learner's promotion was logged behind its addition, so it wanted a witness for the larger cluster, but asked only the present voters. | `a_learner_whose_promotion_is_under_way_counts_as_a_witness` |
| The simulator, seed 44030 at `af0df84` | Two restarted voters waited for ever. | The fix above made them take a learner's longer log as their floor. Only a node that has lost data counts that witness now. | `voters_do_not_wait_for_a_log_that_only_a_learner_has` |
| The simulator, seed 52392 at `af0df84` | **A committed entry was lost.** | Five voters committed a removal on the leader, the removed node and a third, which was then rolled back. It learned the new membership and asked two of the four, enough to meet their majorities but not the one that had made the change. I had argued that a change carries earlier entries over to the new voters, but it commits on the old ones. Witnesses are now always a majority. | `witnesses_also_meet_the_majority_that_committed_the_last_change` |
| The simulator, seed 21045 at `4a25029` | A new second voter that restarted before it had caught up waited for ever. | A change of URL in the first voter's log was treated like a change of voters. | `a_change_that_leaves_the_voters_alone_does_not_keep_a_second_voter_out` |
| The fault test | A folder from an earlier cluster with the same flags served that cluster's data as linearizable, and its acknowledgements later made a follower panic. | Every id came from the flags. See `old-disks.md`. | `a_disk_from_an_earlier_cluster_with_the_same_ids_is_kept_out` |
| A scenario, written because no seed needed the rule | A restarted node could stand two changes of membership behind. | It noticed that its log proved a change committed only after its first Raft step. | `a_log_with_two_changes_proves_the_first_committed` |
| Rereading | A slow follower was sent 10 MB/s beyond its window. | See `rounds.md`. | `a_follower_that_answers_heartbeats_but_lags_is_not_sent_more_than_its_window` |
| Rereading | A replica that was fetching a snapshot changed source every 2 s, to one that had not kept the log for it. | A source had to make the replica current, rather than make progress. | `a_replica_stays_with_its_source_through_a_long_transfer` |
| The simulator, seeds 40865 and 58127 at `376b6f8` | A change of members left too few sound nodes, and they waited for ever. | The leader counted a recovering voter as up. See `simulator.md`. | `a_voter_that_is_still_recovering_does_not_count_towards_the_quorum` |
| An independent review of the renewal path | **Live sessions expired while no node could renew them.** With apply stuck on every voter, as behind a full history backlog, the log went on committing and the lease clock lost 30 ms in 30 s. Meanwhile no renewal was acknowledged, and after 3 s all were refused. | The clock was held for a late front end and for uncommitted writes, but not for unapplied ones. Late apply now draws on the budget, and the clock stops altogether while no voter serves. Stopping it whenever the leader or a majority is behind would have let a few nodes put off expiry for ever. The simulator stalls one node's apply at a time, and counts lost sessions only in runs without faults. | `it_stops_while_no_voter_applies`, `voters_that_do_not_apply_hold_it_only_until_their_clients_are_sent_elsewhere` |
| Following the operations guide from a script | One node of three was stopped and another removed a moment later. The removal was accepted, and nothing could commit until the first came back. | A member passed for up for an election timeout after its last word, and every test had waited that out. Now only those count who answer after the change comes up. Sleeping before proposing would have cost every change a second; the roll call costs a round trip, and holds writes for three heartbeats only when it is about to refuse. | `a_voter_that_stopped_a_moment_ago_does_not_count_towards_the_quorum` |
| Slowing every voter's syncs to 600 ms, to explain lost sessions | **The leader kept handing over, and nearly every client gave up its session.** | It gave way whenever a write had waited 1 s and one follower was further on, which equal disks bring about by being out of step. The others must now commit without it, in a quarter of the time. | `disks_that_are_all_slow_cause_no_election` |
| The same | **With syncs of 2 s, no leader was elected in 200 s.** At 1 s it took four terms. | An election needs three syncs in a row, but the wait before the next one stopped growing at 2 s. It now adds three times the node's last sync. The simulator's slow disks take at most 400 ms. | `a_failover_on_slow_disks_takes_one_election` |

## Faults in the simulator itself

Each made a run fail to make progress. None weakened a check on safety, except as the second row says.

| Seeds | Cause | Change |
|---|---|---|
| 24917 at `09417e7` | A replica was emptied while its flags named only a removed member. | The operator adds a live member to replicas' flags after a removal. |
| 3387 and 6125 at `e33dacd` | It still fed a stepped wall clock to history upkeep, which had moved to monotonic time, so a retry never came due. | It steps the monotonic clock instead, which is harsher. The check on expiry allows 200 ms for each forward jump during a lease's TTL. |
| 5259 at `e33dacd` | Two additions used one URL, with a removal between, which left a member with no machine. | Each addition has its own URL. |

## Sixteen seeds in 100,000

The long simulation at `171beb3` failed 16 seeds, of which 15 also fail at `9390ac3`. The 300 fixed seeds had
passed throughout. There were three causes, and no test was changed. At `90de436` all 100,000 pass.

- **A loop of replicas, 14 seeds.** A replica that had only the leader to copy from tried the others every 10 s, and
  picked one that it fed. For 2 s neither was counted, so one slow voter passed for most. It now leaves a
  working leader only for a member. Skipping just those that it feeds would have left longer loops.
- **A forgotten term, 1 seed.** A replica learned a term from a candidate, whose disk was then rolled back. The
  cluster stayed in the earlier term. The replica answered reads, but sent no write, waiting for a leader that would
  never come. With no leader of its own, it now takes its source's, even in a lower term.
- **Late load reports, 1 seed.** One that reached a former source counted a slow replica twice. I first ignored only
  a first report, but it had come twice; then a first burst, but two had come a second apart; and the next long run
  found one overtaken by a newer. Reports now carry the sender's time, and count only once they have come steadily.
  My first form of that forgot a node after each silence, so starved ones never counted. The simulator passed it, and the fault test did not.

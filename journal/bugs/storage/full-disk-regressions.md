# Faults in the first fixes for full disks (operator-42, operator-43, operator-44, operator-46)

> Area: storage. Status: current. Result: Mends four regressions, one of which stopped the node.

**Found by** a test of those fixes on real processes with small disks. The last row is the simulator's (seed 43004039).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| operator-42 | Deleting keys on a full disk stopped the node | A run lost its last key while it was being written anew. It was removed by way of the name that its replacement was being written under | Such a merge is dropped first, and no other file with a merge's name is removed |
| operator-43 | A leader fetched one page of history for each time-out of a silent voter | It asked the voters about their disks before each page | That has its own thread |
| operator-44 | After going back to `76c9deb` and upgrading again, history was compacted early | The older build dates segments by a clock that is behind the one in `dates` | `dates` names the newest segment, and is ignored if a later one is dated before it |
| operator-46 | While the log's disk was full, an idle node wrote ten checkpoints a second | Each began an ordinary merge, which was dropped for lack of space, in place of the run that it was written to shrink | No ordinary merge begins then |
| | A node that started on a disk that something else had filled dropped old history, here its only copy | Measuring the files that it had found counted as growth | It does not |

**Cost.** One more thread. History is kept longer after going back and forth.

**Tests.** In `crates/node/tests/cluster/space.rs`: `a_run_may_lose_its_last_key_while_it_is_written_anew`,
`what_an_older_build_has_sealed_is_not_aged_by_the_saved_clock`, `checkpoints_come_to_rest_while_only_the_logs_disk_is_full`,
`a_start_on_a_disk_that_something_else_has_filled_drops_no_history`; and `a_leader_fetches_history_without_asking_about_disks`.

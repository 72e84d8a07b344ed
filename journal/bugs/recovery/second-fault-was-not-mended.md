# A killed guard stayed dead, and a second pausing leader stayed

> Area: recovery. Status: current. Result: A guard that SIGKILL has ended is replaced by one that shares the node's memory (`CLONE_VM`), and so copies nothing.

**Found by** the review of the known bugs (`0.4/M34`).

## The freeze guard

**Cause.** The guard is a fork, made before any data is loaded. A later fork would keep a copy-on-write image of the whole store, which could double the node's memory. So none was made.

**Fix.** A guard that SIGKILL has ended is replaced by one that shares the node's memory (`CLONE_VM`), and so copies nothing. One that failed by itself is not replaced, since it would fail again.

**Cost.** One idle thread. `ps` shows the node's memory for both processes.

**Test.** `a_killed_guard_is_replaced_by_one_that_acts_and_dies_with_its_node`.

## A second leader that keeps pausing

**How it showed.** With pauses of 0.2 to 0.8 s, the second such leader stayed for up to 27 s, and for over a minute with `--election-timeout`.

**Cause.** Pauses may come with the job, so leadership moves for them only once in 30 s. That is counted in time for which the node is awake.

**Fix.** A former leader that still pauses after 3.2 s as a follower says so in its probes. The pauses were then not the job's, and the limit is lifted for that term. Older builds ignore the field.

**Tests.** `failover::a_second_stuttering_leader_is_replaced_at_once_if_the_first_still_stutters` fails without the fix. `a_stutter_that_comes_with_the_job_…` shows no more elections than before.

## A second leader that loses large packets

The rule for [a leader under which nothing commits](../consensus/leader-that-commits-nothing.md) has no such limit, and already covers this: `large_packets::a_second_leader_whose_links_lose_large_packets_gives_way_too` passes unchanged.

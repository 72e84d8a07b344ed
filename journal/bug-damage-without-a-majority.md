# A damaged log waited for a leader that needed its vote (K22, K42)

**Found by** the simulator, which was then told not to deal the fault (3e7bfe6), and a review of the known limits (K22).

**How it showed.** One of two voters had one bad frame, which also held an entry that never reached the other. Or its log had lost its tail. Nothing committed, although the other voter had every acknowledged write.

**Cause.** A log could be repaired only to exactly what it had been. Failing that, the node waited for a leader to overwrite it or to admit it anew, and there is no leader without its vote.

**Fix.** When no majority is whole, the node asks every member how its log ends (`machine/mend/census.rs`). If one whole log provably holds all that can be committed, the node sets its own aside, copies that one, and keeps its incarnation.

- A log that has synced a committed entry ends at or after it for ever. At least half of today's voters have, whichever side of a change of members it committed on. So if fewer than half end past the best whole log, nothing past it is committed, and as the best of such logs it holds the rest.
- A log that is a copy, has lost its tail, or shows any sign of having gone back counts as ending past every other.
- Of two voters, half is one. But a write is on both, unless it committed among other voters. So a leader now logs nothing behind a change that leaves two voters until that has committed, and the peer must have applied the newest change and logged no later one.
- Every member must answer and have no leader, so nobody can still count one of the node's old acknowledgements. A node that has forgotten its vote takes the latest term of all, as one in which it has voted.
- It does not go on if its own log, checkpoint or data folder knows of a commit that the peer lacks.

Cutting the log short and leaving the rest to the survey was simpler. But after one more restart the cut log would pass for a sound one.

**What cannot be fixed.** If the damaged logs that end past the best whole one are half of the voters or more, their lost entries may have been acknowledged, and the same files are left whether or not they were. Those nodes wait, with their files. So do two lost tails of three.

**Cost.** Writes pause for one commit at a change that leaves two voters. The repair needs format 3. If one of two voters is silently rolled back *and* the other loses every trace of the writes in between, the two now go on, where they used to wait.

**Tests.** In `tests/cluster/repair.rs`: `a_lost_entry_that_no_peer_had_is_dropped` and `one_of_two_survives_a_lost_tail`, and for where it must wait, `a_lost_entry_that_a_majority_had_is_waited_for` and `a_lost_tail_is_not_replaced_by_a_log_that_has_gone_back`. `no_write_is_logged_behind_a_change_that_leaves_two_voters`. The simulator again damages frames that not every member has.

# A restarted voter took its floor from a node that could not be elected

**Found** by the members tester's scripts: members-6, and members-14, which is K19.

**How it showed.** A connected majority had no leader until one more node was stopped. That node held an entry that never committed, or a history that the others had abandoned.

**Cause.** A voter that has restarted votes only for logs as good as the best that it hears of, in case its disk was rolled back.

**Fix.** After two election timeouts without a leader the floor leaves out what the answers prove was promised to nobody (`claim_of` in `gate.rs`): what a leader that has stepped down did not commit, what a follower with a stalled disk has not synced, and a log that a majority's committed entries exclude.

Dropping the highest answer after a wait would lose a write that only its holder and a rolled-back node had. So would falling back on the highest commit index that anyone reports, since followers and restarted leaders know only an old one.

**What is left.** A follower has synced an entry, its leader is dead or has restarted, and the follower cannot be elected. A restarted voter that hears it cannot tell that from a committed write which it has forgotten itself: both leave the same disks and the same answers. It waits, as `an_old_or_empty_disk_does_not_elect_a_node_that_missed_a_write` requires.
The simulator reaches this rarely, and does not excuse it. In seed 48020260 of `35708ae`, the follower knew that its own log had been rolled back. `a_write_that_only_a_copied_log_holds_is_waited_for_until_that_node_stops` has that case, and the way out.

**Cost.** An answer to a survey carries the last 256 leaders' marks, up to 6 KiB.

**Tests.** `stories/recovery.rs`: the two that end in `sets_no_floor`, and `a_write_that_a_stalled_node_shares_with_a_rolled_back_one_is_waited_for`. `stories/divergence.rs`: `an_abandoned_history_in_a_later_term_sets_no_floor_after_a_blackout`.

# A damaged log waited for a leader that needed its vote (K22, K42, open), and its repair lost writes (mend-1 to mend-5)

> Area: storage. Status: current. Result: The repair that lost writes was undone, so such nodes wait.

**Found by** the simulator, which was then told not to deal the fault (3e7bfe6), and a review of the known limits (K22).

**How it showed.** One of two voters had one bad frame, which also held an entry that never reached the other. Or its log had lost its tail. Nothing committed, although the other voter had every acknowledged write.

**Cause.** A log could be repaired only to exactly what it had been. Failing that, the node waited for a leader to overwrite it or to admit it anew, and there is no leader without its vote.

## A repair was tried, and undone

In `04ee8db`, when no majority was whole, the node asked every member how its log ended. If those ends showed that one whole log held all that could be committed, it set its own aside,
copied that one, and kept its vote. For two voters that rested on every write being on both. A test of the change on real processes found five faults.

- **mend-4.** A second voter that had just been promoted passed for holding every write, because its identity file was ahead of its log. The first could not read its log's end for 8 s, and dropped about 58 acknowledged writes. No byte was damaged, and no disk rolled back.
- **mend-2.** The peer had been rolled back. The node dropped 50 acknowledged writes that it could not read for a moment, or that `log/synced` showed to be committed. 76c9deb waited, and had them all once the reads worked.
- **mend-1, mend-3, mend-5.** It did not help a node that restarted at once, beside a learner, or as three voters became two.

Those cases could be narrowed, but not closed. A write that is on both voters, of which one loses it and the other is rolled back, leaves the same files as one that never reached the second.
So any repair of one of two can lose a write where waiting loses none. With more voters it had next to no use, since peers fill the gaps and then elect a leader. The whole repair is gone.

One part stays: a leader logs nothing behind a change that leaves two voters until that has committed (`no_write_is_logged_behind_a_change_that_leaves_two_voters`).

**Cost.** As in 76c9deb, one of two voters with a lost tail, or with a lost entry that its peer lacks, waits for an operator. Outside reckless seeds, the simulator again damages only frames that every member has.

**Tests.** In `tests/cluster/repair.rs`: `a_tail_that_cannot_be_read_for_a_while_outlasts_a_peer_that_went_back_within_its_term` (mend-2),
`one_of_two_drops_no_lost_tail_on_its_peers_word`, `one_of_two_drops_no_lost_entry_on_its_peers_word`,
`a_lost_entry_that_a_majority_had_is_waited_for` and `a_lost_tail_is_not_replaced_by_a_log_that_has_gone_back`. `tests/known-bugs/one_of_two_wiped.py tail` shows the wait.

# One voter's full disk kept every instance from starting

> Area: storage. Status: current. Result: While the voters with room are a majority, a full disk counts as a quota of nothing.

**Found by** a comparison of the manual's limits with the promises (0.4/M12). With the store on a disk of 200 MiB at one voter of three, every
node refused grants and puts, so no instance could start, though a majority had room.

**Cause.** [A voter that the store has outgrown](outgrown-voter.md) stops the others' puts, so that its log keeps room for the deletion that frees it.
The quota does the same, but leaves sessions a reserve. The full disk left none.

**Fix.** While the voters with room are a majority, a full disk counts as a quota of nothing. Admission lets through what looks like a session:
a grant of up to 600 s, and puts of up to 4 KiB with a lease. Apply then judges those as it does at any quota, so a long lease's keys are refused, and all
sessions together get only the reserve. The full node takes them too, unless its log is waiting, since its clients may know no other. The log's
format is unchanged, so builds may mix. A node of 0.4.0 still refuses its own clients.
A replica does not hear from every voter, so from format 6 on a full voter's notice says whether it takes sessions.

**Not built.** Letting all puts pass was tried before, and undone. A replica whose own disk is full still refuses its clients' sessions.

**Two bugs that it caused** (0.4/fix13-2 and 0.4/fix13-3, found by the check of this change). The reserve is larger than the room that a full voter has left, and rewritten
keys have no bound. So sessions drove that voter to its last byte. If another of three then died, nothing committed. And with no failure at all, the voter's next checkpoint no longer
fitted, so deleting the data freed nothing, and every node refused puts for good. Allowing that only among five voters mended the first, and not the second.

Sessions now stop when the full voter's notice says so, while its log and its next checkpoint still have half of the reserve to spare. In the check's script they got 0 to 16 MB.

**What is left, and why no fix exists.** That is most of the bug: once that room is used, which may be at once, no instance can start. A voter with no room cannot log
another write. So either it is given up, and no deletion brings it back, or the writes stop. The first has now been tried twice, and was worse. An operator can choose it by stopping that voter.
`tests/known-bugs/disks/one_full_voter_stops_puts.py` shows it.

**Tests.** `sessions_leave_a_voter_its_last_room`, `a_replica_takes_sessions_on_the_word_of_its_full_source`, and `sessions_start_on_every_node_while_the_voters_with_room_are_a_majority`. The simulator's check that a full node proposes no put now
allows one that has a lease and carries a quota which admits only sessions.

A test of that bound found that it also stopped sessions at a follower whose disk other files had filled, so a fifth of instances failed to start (0.4/fix14-3). The bound now holds only for a voter that the store has outgrown. Test: `a_follower_that_other_files_have_left_almost_no_room_takes_sessions`.

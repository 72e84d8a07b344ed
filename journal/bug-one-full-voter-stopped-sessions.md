# One voter's full disk kept every instance from starting

**Found by** a comparison of the manual's limits with the promises (0.4/M12). With the store on a disk of 200 MiB at one voter of three, every
node refused grants and puts, so no instance could start, though a majority had room.

**Cause.** [A voter that the store has outgrown](bug-outgrown-voter.md) stops the others' puts, so that its log keeps room for the deletion that frees it.
The quota does the same, but leaves sessions a reserve. The full disk left none.

**Fix.** While the voters with room are a majority, a full disk counts as a quota of nothing. Admission lets through what looks like a session:
a grant of up to 600 s, and puts of up to 4 KiB with a lease. Apply then judges those as it does at any quota, so a long lease's keys are refused, and all
sessions together get only the reserve. The full node takes them too, unless its log is waiting, since its clients may know no other. The log's
format is unchanged, so builds may mix. A node of 0.4.0 still refuses its own clients.
A replica does not hear from every voter, so from format 6 on a full voter's notice says whether it takes sessions.

**Not built.** Letting all puts pass was tried before, and undone. A replica whose own disk is full still refuses its clients' sessions.

**A bug that it caused** (0.4/fix13-2, found by the check of this change). The reserve is larger than the room that a full voter has left, and rewritten keys have no bound.
Sessions drove one voter of three to its last byte. When another then died, nothing committed, not even the deletion that would have freed the disk.
Sessions may now take an outgrown voter's last room only if the voters with room are more than a bare majority. Otherwise they stop when that voter's notice says so,
while its log and its next checkpoint still have half of the reserve.

**Cost.** Of five voters, the full one can fall behind, as one does that another program has filled. The cluster can then lose one more, and not two.

**What is left, and why no fix exists.** With three or four voters, or with a second one down or full, sessions stop once that room is used, which may be at once. A voter with no room
cannot log another write. So either it falls behind, and the next failure stops renewals and deletions too, or the writes stop. The first was tried, as above, and is worse.
`tests/known-bugs/disks/one_full_voter_stops_puts.py` shows this case.

**Tests.** `sessions_take_a_voters_last_room_only_if_the_rest_could_lose_another`, `a_replica_takes_sessions_on_the_word_of_its_full_source`, and `sessions_start_on_every_node_while_the_voters_with_room_are_a_majority`. The simulator's check that a full node proposes no put now
allows one that has a lease and carries a quota which admits only sessions.

# The same `--min-revision`, given twice, made tokens fall

**Found by** a tester's script on real processes (`0.4/raft3-3`). The fix of `0.4/ops3-2` had caused it.

**How it showed.** A file was restored with a floor a little above the clock's count. The count passed the floor, and the same command ran again. Token 19089515082662 was followed by 9544758055754.

**Cause.** A floor that is ahead gives a lead, and one that is behind was ignored. The manual, and the property test's operator, had been changed to give the latest revision, which the operator of a lost cluster may not know.

**Fix.** Such a command is refused. Ignoring the floor is wrong if it was given before, and a lead is wrong if it was not and the next restore leaves it out. The refusal names a floor an hour ahead of the count, which is safe in both cases. A floor that the count had passed by the start of 2027 never gave a lead, and is accepted. So is one that the file's own lead covers.

**Cost.** Naming the last revision that a client of a restored cluster saw now takes a second command.

**Left.** `0.4/J12`: a file [cannot know of a later floor](bug-three-rules-for-the-jump.md), so the flag must be repeated. `0.4/M29` is unchanged.

**Tests.** In `tokens_rise_and_no_known_holder_is_overlapped` the operator again only repeats the flag, or follows the refusal. `revisions_rise_after_a_cluster_that_was_ahead_of_the_clock` demands the refusal, and has its margin of 60 million revisions back.

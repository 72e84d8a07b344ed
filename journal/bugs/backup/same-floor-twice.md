# The same `--min-revision`, given twice, made tokens fall

> Area: backup. Status: current. Result: Such a command is refused, and names a safe floor.

**Found by** a tester's script on real processes (`0.4/raft3-3`). The fix of `0.4/ops3-2` had caused it.

**How it showed.** A file was restored with a floor a little above the clock's count. The count passed the floor, and the same command ran again. Token 19089515082662 was followed by 9544758055754.

**Cause.** A floor that is ahead gives a lead, and one that is behind was ignored. The manual, and the property test's operator, had been changed to give the latest revision, which the operator of a lost cluster may not know.

**Fix.** Such a command is refused. Ignoring the floor is wrong if it was given before, and a lead is wrong if it was not and the next restore leaves it out. The refusal names a floor an hour ahead of the count, which is safe in both cases. A floor that the file's own lead covers is accepted. So is one of up to 10¹², such as any of etcd's revisions. It never gave a lead, because a clock that is behind it is refused until the floor is higher.

A first version accepted every floor below the count at the start of 2027, when leads began. But a slow clock gives such a floor a lead, and tokens fell (`0.4/fix6-3`, found by a tester's script).

**Cost.** Naming the last revision that a client of a restored cluster saw now takes a second command.

**Left.** `0.4/J12`: a file [cannot know of a later floor](three-rules-for-the-jump.md), so the flag must be repeated. `0.4/M29` is unchanged.

**Tests.** In `tokens_rise_and_no_known_holder_is_overlapped` the operator again only repeats the flag, or follows the refusal. `revisions_rise_after_a_cluster_that_was_ahead_of_the_clock` demands the refusal, and has its margin of 60 million revisions back. Also `a_floor_that_was_ahead_only_of_a_slow_clock_is_never_ignored`. `min_revision_overrules_a_clock_that_is_behind_the_backup` now uses revisions above 10¹².

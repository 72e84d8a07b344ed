# An old disk voted twice in a term, after a kill just as it passed its survey

> Area: recovery. Status: current. Result: A run's first note waits until the term and the vote of that round are synced.

**Found by** reading the survey's code, and then shown on the real core in a story. It was not staged on real processes, where the window is one sync long.

**How it showed.** Of five voters, node 3 voted for node 2, and rebooted on a disk from before that vote. It passed its survey, and was killed before its next sync. Its next process voted for another node in the same term, and that term had two leaders.

**Cause.** A node that passes gives up its vote in the survey's term, since it may have voted and forgotten. It stored its restart note in that same round, before the term and the vote were on disk. The next process met the note, which proves that a log has forgotten nothing, and so kept its vote.

**Fix.** A run's first note waits until the term and the vote of that round are synced. Later notes do not wait, so they still count every write that is acknowledged.

**Cost.** A process that is killed within one sync of passing surveys as after a reboot, as it did if it was killed a moment sooner.

**Test.** `reboots::a_process_that_is_killed_as_it_passes_does_not_get_a_forgotten_vote_back` fails without the fix.

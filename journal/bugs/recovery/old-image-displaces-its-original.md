# After an old image had been started, a bare majority waited (partly open, with a proof)

> Area: recovery. Status: current. Result: The doubt is now stored in the log that it is about, before any repair.

**Found by** the simulator's seeds 52052725 and 52061583, and by reading (`0.4/M24`). It has three cases.

## An image of the log alone: fixed

**How it showed.** A voter waited on an old image of its log. With the right log put back, it still counted as rolled back, and `vouch` was refused.

**Cause.** A half-repaired log could reach the data folder's note and still lack entries. So the start spoilt that note, which condemned every log.

**Fix.** The doubt is now stored in the log that it is about, before any repair.

**Tests.** `the_right_log_can_be_vouched_for_after_an_old_image_of_it_was_started` fails without the fix. `apart::a_log_that_alone_was_rolled_back_…` asserted that the right log stays in doubt, as a stand-in for a half-repaired one. It now asserts that the old log has the doubt, and `a_log_that_was_found_rolled_back_remembers_that_by_itself` shows that on real processes.

## The original has rebooted since: fixed

**How it showed.** The image and the original both began a run with the same count. One peer knew of the image's, and said so much later. The original then surveyed as after a reboot.

**Fix.** If witnesses passed this run, no other run with its count can have taken part: each majority has one of those witnesses, which refuses whichever comes second. So the node takes the next count as if it had met its restart note, and needs only a majority. A run that was vouched for proves nothing, and still waits. So does one whose process has restarted since, because this is kept only in memory.

**Tests.** `reboots::a_run_that_witnesses_passed_needs_only_a_majority_when_it_hears_of_a_dead_rival` fails without the fix. `a_run_that_was_only_vouched_for_…` is its counterpart.

## The image's run is the later one: no fix exists

Call the voters a to e. An image of a's disk starts, and e answers it. Later only a, b and e are up.

- In the harmless history, the image reached nobody else.
- In the lossy one, c and d answered it too, and it committed a write with them while a, b and e were cut off. It had to, since it was a voter with enough witnesses.

a, b and e have seen the same messages in both. So if they commit in the first, they lose that write in the second. To record a run only after it has passed does not help: the image could then commit with c and d before e heard of it.

`tests/known-bugs/core/old_image_displaces_its_original.py` shows the wait. `vouch --despite-later-run` ends it.

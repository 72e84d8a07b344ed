# A clock that nothing had confirmed named seconds

> Area: backup. Status: current. Result: A span that only an unconfirmed clock dated is in doubt.

The rest of `0.4/ops3-7`, from the check of [the fix for wrong clocks](../consensus/wrong-node-reported-a-step.md). A sole voter was restarted with its clock 20 s behind, deleted a key, and was restarted with a right one before the next run of the uploader. `restore --at` 15 s before the deletion lacked the key. One of two voters could do the same, by leading for a term with a wrong clock.

## Cause

A leader logged only the steps that it saw while it led. A clock that was wrong for a whole term had none.

## Fix

- A sole voter's first entry in a term, and each entry that marks a step, says when its machine booted by that clock. A restart leaves that the same, and a step or a reboot changes it. If such a clock came and went between two readings, and dated an entry, the span is in doubt.
- A leader of several voters compares clocks once in each term, when it knows most voters'. Unless most of those share its date, it logs a dispute, and it logs again if they come to share it in that term. A segment with a dispute that has not ended is in doubt. Later in the term a dispute comes either of its own step, which is logged, or of a follower's, which harms nothing.

Keeping the last boot's date in the data folder was not built. It would show a step between two processes, but not a boot with a wrong clock that another boot follows.

## Cost

Six bytes in a sole voter's first entry, from format 6 on. Sound seconds between two readings are refused if a sole voter reboots twice between them. Read only through a replica, a restart and then a reboot do that too, until the archive has seen one of its starts. So they are if a leader begins a term beside one other voter whose clock is wrong, and no third confirms its own within that term and segment.

## Two regressions

The check of this fix found sound spans refused, before its release.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `0.4/fix12-4` | A sole voter was restarted, and later rebooted once | A new archive did not know the boot's date, so the restart counted as a change | A reading of a sole voter gives it |
| `0.4/fix12-5` | After a restart of three voters, the leader first heard the one whose clock was wrong | The dispute was logged as a step, which nothing could withdraw | It has its own mark, and an end |

Their tests are `a_restart_and_one_reboot_leave_no_clock_unread`, `a_sole_voter_tells_an_uploader_of_the_clock_that_a_restart_logs`, `a_dispute_is_ended_only_by_a_confirmation_in_its_term` and `a_leader_logs_that_the_third_voter_has_confirmed_its_disputed_clock`.

## What has no fix

Let every clock that counts be wrong alike from before the first reading. The log and all readings are then those of a history in which the clocks are right and everything happens that much earlier. A restore must answer both alike, so it could only refuse every second of every archive. `tests/known-bugs/tools/every_clock_is_wrong.py` shows it.

The same holds where the clocks that count are most of the voters', or a sole voter's at a reading: the one that dissents [looks the same](archive-asked-too-much-of-clocks.md#cost) whether it is right or wrong, and one wrong clock must not stop the backup. Entries from before format 6 have none of these marks, and cannot gain them.

## Tests

`a_sole_voters_clock_that_no_run_has_read_names_no_second` and `a_leader_whose_clock_the_only_other_voter_disputes_says_so_in_the_log` on real processes, and `a_date_is_disputed_unless_most_known_clocks_share_it`.

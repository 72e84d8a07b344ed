# The node that was read reported its clock's steps, and not the one that dated the log

> Area: consensus. Status: current. Result: A leader watches the date that it gives to entries, after the voters have had their say.

Found by the check of [the fix for a leader's wrong clock](../backup/one-clock-dated-the-log.md).

| Find | How it showed | Cause |
|---|---|---|
| `0.4/fix7-2` | The leader's clock was 6 s behind for a moment between two runs. `--at` had a put that was sent 4 s later. It took two voters, three with one never heard, a sole voter that was read through its replica, or one that had restarted | Nobody could overrule the leader, and only the process that the uploader read told of steps |
| `0.4/fix7-3` | A replica's clock stepped, or a follower's beside 0.4.0. All seconds between two runs were refused | The same report did not ask whether the node had led |
| `0.4/fix7-6` | An uploader that reached only a replica's replica dated nothing | That node has no link to a voter, so it told of no second clock |

## Fix

A leader watches the date that it gives to entries, after the voters have had their say. When that steps by 2 s, it logs an entry with `date_has_stepped`, and the segment that holds it is in doubt. So the mark reaches every reader and outlasts a restart, and no entry with the new date can commit without it. `ReadLog`'s own `has_stepped` is gone.

A replica that has heard no voter tells of the last other node that it heard.

## Cost

One entry for each step, from format 6 on. Below that format a step shows only if dates run backwards. Behind a replica's replica only two clocks count, so one wrong one puts the time in doubt.

## What is left

A leader that nobody can overrule, and whose clock is wrong for all of its term, sees no step while it leads. That is `0.4/ops3-7`. Marking the steps of followers too would bring `0.4/fix7-3` back.

## Tests

`a_step_between_two_runs_puts_them_in_doubt_only_if_the_leaders_clock_made_it` on real processes, `the_date_for_entries_steps_only_where_it_is_not_overruled` and `a_replica_that_hears_no_voter_tells_of_a_neighbours_clock`.

# `--keep` guessed at leaps from the waits between full backups

> Area: backup. Status: current. Result: `--keep` counts only time that a steady clock has seen pass.

Found by the check of [the second fix for wrong clocks](two-quick-clocks.md).

| Find | How it showed |
|---|---|
| `0.4/archive3-2` | One leap of 12 h deleted a second from 19 s before, under `--keep=6h`. Full backups were closer together than `--full-interval`, or an earlier pause made the leap look usual |
| `0.4/archive3-1` | With room for segments but not for a full backup, the growing wait passed for a leap. Nothing was deleted, so no room came |

## Cause

Dates alone cannot tell a leap from a wait. The guess erred both ways.

## Fix

The guess is gone. Each node tells for how long its wall clock has kept pace with its uptime. That much of the wait since the archive's last date has surely passed, and the rest is added to a total in each segment's link (`leaps.rs`). A full backup's age is its date's, less the growth of that total since. A full archive needs no exception, so the guard now holds there too.

Nodes of 0.4.0 do not tell. A wait then counts up to `--full-interval`, which the spare full backup usually covers. In an archive of 0.4.0 the count begins at the newest full backup.

Counting by the lease clock was rejected: it stands still while there is no lease.

## Cost

Time is not counted from the last segment to a node's restart. So scheduled runs keep up to one more wait for each restart, and a leap that lasts holds pruning up for at most `--keep`. Pruning reads one link for each old full backup.

## Tests

`a_leap_deletes_nothing_early_whatever_the_waits_between_full_backups` and `pruning_goes_on_while_only_segments_can_be_stored`. The simulated nodes now report their steady time too.

`a_followers_wrong_clock_costs_no_second_and_pruning_goes_on` had been given 40 s more for the spare full backup. It now also checks, at the former time, that exactly two full backups precede the period.

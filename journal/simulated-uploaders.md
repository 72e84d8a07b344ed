# Uploaders under simulated faults

> Area: backup. Status: current. Result: The simulator runs the uploaders' election, position and pruning.

## Problem

The simulator ran the export and the replay of the log. The uploader's election, position and pruning were tested only as processes, a few dozen faults at a time.

## Options

| Option | Outcome |
|---|---|
| Rewrite the uploader as a state machine without I/O | Not built. Its two concurrent loops read plainly as they are |
| A test of its own against a fake log | Not built. It would miss real trimming and takeovers |
| The shipping code on a paused tokio clock, taking turns with the simulated cluster | Chosen. It needed a trait for two calls, and the wall clock as an argument |

`--scenario uploaders` runs three. They are killed, or paused at any await for up to 16 s, with a `--keep` of 2 to 6 s and clocks up to an hour ahead. The bucket's requests fail before or after they take effect, land up to 8 s late, or are repeated. Full backups are damaged on their way and afterwards. Half of the seeds end in a takeover. Encryption is left out, since it draws the system's randomness.

## What it found

The first 100 seeds passed. These came among the 600 from 84,000,000, with the code of that hour:

| Seed | Fault | Fix |
|---|---|---|
| 84000055, 84000166 | An uploader was paused between checking its number and creating the segment. Pruning had freed that number, so it went on in a dead branch and reported those seconds as saved | After each segment it lists the full backups. Pruning always leaves a later one. That is one more request an interval |
| 84000168 | The age counted from the chain's oldest full backup, which nobody had checked | It counts from the first that this uploader relies on |
| 84000114 | Going around a damaged full backup, a restore took one with an earlier number and a later time, and so gave a later state | It skips those. This fault came with [the fix for backup-3](bugs/backup/pruning-trusted-names.md) |

Then 4 of 1,500 seeds failed because a full backup rotted just as the earlier ones were being deleted. No order of requests prevents that. The check now excuses it, but only if an uploader had read that backup intact when it was already old enough to replace them.

## Does it catch bugs?

Each was put in by itself, before that excuse was added.

| Bug | Seeds of 40 that fail |
|---|---|
| Pruning by names, as in backup-3 | 11 |
| Pruning two segments too many | 40 |
| Pruning by the uploader's clock alone | 23 |
| Overwriting segments | 30 |

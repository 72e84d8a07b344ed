# One wrong clock spoiled an archive

> Area: backup. Status: current. Result: The uploader dates by the time on which most nodes agree.

Found by the check of backup and restore on 0.4.0, with libfaketime on one process: `0.4/backup-1`, `0.4/backup-2`, `0.4/backup-3`, `0.4/backup-6` and `0.4/backup-16`.

## How it showed

| A node's clock, for a few seconds | Result |
|---|---|
| Two days behind | `restore --at` an earlier, sound second gave a later state, and exited with 0. `--keep` deleted its own period |
| Ten minutes ahead | A restore of a later second lacked 517 of 577 acknowledged writes |
| Two days ahead | With the uploader on that machine, `--keep 1d` deleted the whole past. Otherwise nothing was deleted for two days |

## Cause

One reading of one clock named each full backup, closed each second and set the limit for pruning.

## Fix

- **Agreement** (`clocks.rs`). Before it stores a segment, the uploader reads every node's clock, each node once whatever its addresses. A time counts if most of them and at least two agree, and the leader does not dissent, since its clock dates the entries. A reply's own times are replaced if they differ. If too few answer, the last agreement stands while the node's clock keeps pace with the monotonic one.
- **Doubt** (`timeline.rs`). Otherwise the segment is marked as in doubt. That, or entries whose dates run backwards or do not fit their segments, puts the span up to the next sound reading in doubt. The uploader and a restore run the same code, so the metric never names a second that is refused for this.
- **Pruning** needs an agreed present, and a full backup with a date that no earlier one contradicts. It takes the lower bound of the present, and a full backup's name is the upper bound of its time.
- **Dates from one clock** (`misdating.rs`), in archives of 0.4.0 or after the agreed time itself ran backwards. A restore reads the neighbouring log and all names, and refuses from the leap before a reversal to the leap after it.

The new facts are further fields of a segment's link, so both versions read each other's objects. [The first version had flaws of its own](archive-asked-too-much-of-clocks.md).

## Tried, and rejected

| Option | Outcome |
|---|---|
| Force dates to rise | Not built. One fast clock would spoil all later dates |
| Count the uploader's clock as a witness | Only beside a sole voter. It may be the very clock that is wrong |
| Prune by the end of a corrected reading | It is an upper bound. The simulator lost the oldest kept second in 4 seeds of 100 |
| Correct a reading with no slack | 12 seeds of 30 restored a few entries too many |
| Take any step as long as the reversal for the leap | With a clock 5 s behind, an ordinary interval passed for it, and a wrong second was restored. A leap must also exceed the usual step |
| Decide which side of an old reversal was right | Not built. A leap cannot be told from a pause of the uploader, so both sides are refused |

## Cost

- Two calls to each node and one more for each segment, at most once a second, with an audit record on each node. A poll waits up to 2 s if the leader or most voters are silent.
- A new uploader that reaches only one of the nodes that it was given dates nothing and deletes nothing.
- While the leader's clock is wrong, no second can be restored but the latest. Before, they were off by up to an interval. An entry that commits over 10 s after its date puts its interval in doubt too.
- A restore of a second that 0.4.0 dated reads up to three `--full-interval`s of log.

## What is left

Where there is only one clock, nothing can contradict it until it is corrected. A leader that is wrong by less than an interval, and only between two polls, is seen only if its dates run backwards.

## Tests

`--scenario uploaders` now steps one machine's clock at a time, either way, by five minutes to 57 years. It moves that node's replies, its dates as leader, and the uploader on that machine. By true time, each reported second must be restored exactly while `--keep` covers it, and any other exactly or not at all. With the uploader and restore of 0.4.0, 35 seeds of 40 fail.

The nodes' clocks are set right before the scenario's takeover, which may leave one voter. The uploaders keep their skews.

`crates/backup/src/tests/dates.rs` has errors from 5 s up, a single run, a sole clock and archives in the old form. Archives that the real 0.4.0 wrote under the faults of backup-1 and backup-3 were refused at the misdated seconds, and restored rightly without the faults.

# A check of shrinking in place, and of snapshots on old runs

> Area: storage. Status: current. Result: Checks two paths that touch a node's only copy of its values.

[Both](room-without-a-copy.md) touch a node's only copy of its values, and the simulator reaches neither. This check was not made by their author.

## Faults

The first three were found by reading, and then shown by a test.

| Fault | Fix |
|---|---|
| A step saves the rest of its first and last page. If that read failed, even for a moment, it wrote zeroes over live values, silently. A lone node lost them at its next start | The step is put off by 15 s |
| A step can lengthen the footer. If the disk had filled up since the patch was saved, the run stayed hidden, and the node could not start, so nothing could be deleted | The file grows and is synced before anything is overwritten. Without room the step is given up. The patch also holds the old last page, which a power cut during the growth can spoil |
| A patch that could not be read kept the node from starting, even if it had peers | Its run counts as missing meanwhile |
| Shrinking was allowed in format 4, whose earlier builds know no patches | It needs format 5 |

## Power cuts

`crates/node/tests/cluster/outgrown.rs` cuts the power at every disk operation of a shrinking, and of a snapshot on old runs with the shrinking that follows. It compares the state's hash and every record. Each test demands over 20 cuts in mid-step. They found no fault.

Each of these made a test fail when it was taken out by itself: shrinking in place, reuse, the comparison of reused records, the three fixes of full-7, the run's sync, the folder's sync, the rest of a step's last page, the sync after growth, the old last page, and both halves of putting off a step.

## Real processes

These ran once each on a tmpfs, before the fixes above. Every value was compared with the client's record, and in a cluster the three hashes too. None differed.

| Case | Outcome |
|---|---|
| A lone node is killed 5 times while a run of 422 MB shrinks, 3 of them in mid-step. It starts with no byte free each time, under reads | The run ends at 342 MB |
| `backup --from-data-dir` of a folder in mid-step | It restores whole |
| An online backup and a new replica, both begun in mid-step | Both are whole |
| A voter is killed 5 times while it fetches | It catches up on its old runs |
| The same from senders of d0e4c37, and it then restarts as d0e4c37 | The same |
| A receiver of d0e4c37 | It stays behind, and catches up once it is upgraded |
| A receiver with 30 damaged places in a run | It reuses nothing, and stays behind until it gets room. That is now part of operator-41 |

After the fixes, two lone nodes and a fetching voter were killed 19 more times, 12 of them in mid-step, with the same result.

A diverged receiver was tried only in the node's tests. One with another cluster's data is refused before reuse is considered, which was only read.

## Second readings

- **The script of operator-41** is sound. Its former case fails on b4e3e54a and passes now. The new case fails, and its control passes.
- **The uploaders' excuse for rot** is sound, but was wider than it said: a backup that had been damaged on its way counted as read intact. It no longer does. With the excuse, pruning by names fails 17 of 40 seeds, and reading back but ignoring the verdict fails 16. Without a planted bug, 300 seeds from 84,000,000 pass.

## What is left

- A sector that stays unreadable just where a step ends puts off that run's shrinking until deletions move the steps.
- A file system that copies on write needs room even to overwrite. A start in mid-step should then fail until there is some. That was not tried.
- The script of full-7 passed its one run here, which says little: it used to fail in one of twenty.

# A log that was not the node's newest was replayed (operator-6, operator-13, operator-23)

> Area: backup. Status: current. Result: Both folders count the log's moves.

**Found by** the tests of the operator's tools, on real processes.

**How it showed.** `backup --from-data-dir` exited with 0, and the backup lacked acknowledged writes that
the node held. In operator-6 a deposed leader had just fetched a snapshot, and its dead entries were
replayed over that. In operator-13 the node had moved to `--wal-dir`, and the old `log/` was read.
In operator-23 the node itself started without that flag, served the past, and used revisions again.

**Cause.** Salvage and recovery took whatever log they were given for the continuation of the checkpoint.

**Fix.** It replays the log only if that has the checkpoint's entry, with the same term. Both folders
hold a count of the log's moves (`log-moves`), and a log with a lower count than the data folder is
refused as a loss. So is one named by `--wal-dir` when `log/` in the data folder went further.
A log whose copy went on under the same incarnation counts as lost at a start: a sole voter stops, and any
other member becomes a new incarnation. The count comes with the incarnation, so that this also holds
if an older build made the move (disks-24, found by the tester of the first fix).

**A folder that last ran with an older build** has no count. There a log that ends before the checkpoint counts as superseded. A crash can
leave that too, but only on a minority, since the checkpoint's entry is committed. Any folder that has written a checkpoint since the move is covered,
except in a cluster of several that is still in format 1, where a new incarnation would not get its vote back, and one that has once run with this build (below).

Without such a checkpoint no fix is possible in general. Each release was moved to `--wal-dir`, took 20 writes and was stopped: every file and folder
in the data folder had the same bytes, inode and times as before the move. So the new build sees exactly the folder of a node
that was never moved, which must start (an upgrade), and nothing names the other log. Refusing every older folder once would stop
every upgrade. In between, a sealed segment of history is a sign that shows only after replay. Salvage uses it, and a start does not.

**Cost.** Two small files, written when the log's folder changes.

**Tests.** `a_backup_from_the_folder_applies_no_entry_that_a_snapshot_has_superseded`, and
`a_log_that_the_node_has_left_behind_is_refused` with `a_log_that_an_older_build_left_behind_is_refused_too`,
`a_log_that_an_older_builds_checkpoint_has_outrun_is_refused` and `a_log_that_an_older_builds_history_has_outrun_is_not_taken_for_a_whole_backup`.

## What that check missed, and what it cost (operator-61, operator-71, operator-73)

**Found by** a test of the operator's tools on real processes.

| Find | Case | Result |
|---|---|---|
| operator-61 | Every voter of a 0.1.0 cluster starts on its leftover log | The writes after the checkpoint are lost |
| operator-73 | The same with 76c9deb, if most folders once tried this build and so have a count | The same |
| operator-71 | A log of 76c9deb was only late, and the upgrade comes with one other voter down | It loses its vote, and nothing commits until that voter is back. 76c9deb served |

**Cause.** One folder cannot tell a late log from a leftover. Only the number of such logs can, and each node decides alone.

**Tried.** Every outrun log kept its incarnation, and was marked as doubtful, like a copy. Both 61 and 71 still showed. A doubtful node passes once every voter
has answered, sound or not, so three leftovers served. And it takes no bare majority's word, so the late one still waited.

**Fix.** Each node's description says whether its log is whole, and a node with an outrun log asks for those before it starts. `enrolment/outrun.rs` has the table. It waits if another log is in doubt too, unless the whole ones are in every majority. As the only one in doubt it keeps its incarnation when the majority needs it. A count of moves no longer clears a folder below format 3, since an older build may have run on it since.

The survey's answers were the first idea, and the wrong place. By the survey, the node has paired the leftover with its data folder and reset it to the checkpoint. That destroys the evidence, and supersedes the right log. In enrolment it has changed nothing, so adding the flag is the whole cure.

Applying the rule to folders of every format was rejected. Two late logs of five beside one whole one would then wait, after nothing but crashes and slow disks, and from format 3 on the count of moves tells a leftover anyway. The simulator runs only the newest format, so it does not reach this rule.

**Two leftovers that cannot reach each other** as they start each pass for the only one. On real processes, two of five then made the survey's four with two lagging voters, and a write was lost. So the log now keeps `LogDoubt::Outrun` until it has caught up, and two such logs are no witnesses for each other. `RolledBack` would not do, since nobody can vouch for that, and the log may only be late.

**What is left.** Two such leftovers of three pass the survey once every voter answers.

**Tests.** The four with `outrun` in their names in `crates/node/tests/cluster/old_logs.rs`.

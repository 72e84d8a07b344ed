# A takeover threw away the operator's files, and advised throwing away the best log

> Area: backup. Status: current. Result: The command advises abandoning the plan, and keeping every survivor.

**Found by** testers' scripts on real processes: `0.4/takeover-14` and `0.4/takeover-8`.

## Other files in `--wal-dir` (takeover-14)

A backup that was saved on the log's disk was gone after a takeover. The founder removed every file in that folder. The other survivors moved them into `superseded-ID`, which the manual says to delete.

Both now touch only the log's own files, by name. `TestTakeoverLeavesTheOperatorsFilesInTheLogsFolder` shows it.

## The advice for an outdated plan (takeover-8)

A plan's founder went back to the old cluster, which was then lost again. The command said to move that founder's folders away, and so lost the writes that only it had. The advice assumed that the node that is ahead is never the founder.

That holds only once the plan is committed. Before, no folder has changed, so the command now says to abandon the plan and keep every survivor. `TestOutdatedTakeoverThatFoundedNothingKeepsItsFounder` shows it.

Neither fix has a cost.

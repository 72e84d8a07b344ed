# A 0.1.0 replica's folder could not be backed up (operator-62)

> Area: backup. Status: current. Result: The mark counts for nothing in a replica's log of that format.

**Found by** a test of the operator's tools on real processes (operator-62).

**How it showed.** After a lost majority, `backup --from-data-dir` refused the replica as having lost writes. The guide then led to a voter that lacked the last 20.

**Cause.** 0.1.0 marks every new log as having lost entries, and only a member ever clears the mark.

**Fix.** The mark counts for nothing in a replica's log of that format. A replica acknowledges nothing, and its term and index rank it.

## What that fix left (fix-2, fix-5)

**How it showed.** A 0.1.0 replica that was stopped in its first catch-up was saved without a word (fix-2). And once a newer build had started on a whole one without reaching a voter, the backup needed `--accept-loss` (fix-5).

**Cause.** The mark means "unknown". Salvage read it as "whole", and a start as "incomplete".

**Fix.** The identity file has that third state, `may_be_incomplete`, until the replica has served. Its backup succeeds with a warning. A refusal would bring back operator-62, since the files of a half-filled replica and of a whole one with fewer writes are the same.

A real loss sets the same mark in the same unstamped log. It is told apart by the damaged segments that it sets aside, and is refused.

**Tests.** The two `old_logs::a_replicas_…` in `crates/node/tests/cluster`.

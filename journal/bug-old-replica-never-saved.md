# A 0.1.0 replica's folder could not be backed up (operator-62)

**Found by** a test of the operator's tools on real processes (operator-62).

**How it showed.** After a lost majority, `backup --from-data-dir` refused the replica as having lost writes. The guide then led to a voter that lacked the last 20.

**Cause.** 0.1.0 marks every new log as having lost entries, and only a member ever clears the mark.

**Fix.** The mark counts for nothing in a replica's log of that format. A replica acknowledges nothing, and its term and index rank it.

**Cost (fix-2).** A 0.1.0 replica that was stopped in its first catch-up is now saved without a word, as 0.1.0 saved it. Its files cannot tell, but its term and index are low.

**Left (fix-5).** Once this build has started on such a folder without reaching a voter, the mark passes for real again, and the backup needs `--accept-loss`. No fix was tried.

**Test.** `TestReplicasFolderFromEachReleaseIsBackedUp`.

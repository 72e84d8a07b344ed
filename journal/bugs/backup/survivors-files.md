# A survivor exited on a log disk at `log/`, or on a damaged record

> Area: backup. Status: current. Result: Files are set aside on their own mount, and the record is kept twice.

**Found by** a tester's scripts on real processes.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `0.4/tools6-2` | A survivor whose log disk was mounted or linked at `DATA/log` exited at every start | Its files were renamed across mounts | They go into a `superseded-ID` on their own mount |
| `0.4/tools6-7` | A moved survivor lost power, and did not start. One flipped bit did the same | No start synced the file `takeover`, and it had no second copy | Each start syncs it and `takeover-spare`, and mends either from the other |

Passing over a damaged record was proposed. But a pledged node and an unopened founder have sound identities too, and would then serve.

**Cost.** One more small file for each phase of a takeover, and two syncs at each start of a survivor.

**Tests.** `TestSurvivorWhoseLogIsOnAnotherMountJoinsAndKeepsItsOldFiles`, `TestSurvivorStartsWithADamagedRecordOfItsTakeover` and `either_copy_of_the_record_mends_the_other`.

# A restore with no stated purpose stopped production, or served beside it

> Area: backup. Status: current. Result: Every restore needs `--rehearsal` or `--no-rehearsal`.

**Found by** testers' scripts on real processes (`0.4/raft3-2`, `0.4/M4`, `0.4/core4-1`), and by reading the code.

| A restore with neither flag | Result |
|---|---|
| Was a trial, and a member was later given its address | Every voter of production exited |
| Was real, and at new addresses | The old cluster came back, and both committed |
| Was a trial on all the members of a backup from before the cluster grew | It stopped the members that were added later |

**Cause.** The command judged by the addresses whether the purpose mattered. The first two rows have the same file and flags, and need opposite outcomes.

**Fix.** Every restore needs `--rehearsal` or `--no-rehearsal`. Giving neither had also been the way to make a rehearsal's backup real. That is now `--original-stopped`.

One more guess went with it (`0.4/core4-1`). A restore on only some of a rehearsal's hosts was taken as proof that the rehearsal had become production, and was not refused. The cluster that had been copied then served beside it. It needs `--original-stopped` too.

**Cost.** Every script that restores needs one more flag. The clients' tests of two clusters that both serve start the old one with `--ignore-successor`.

**Left.** Both are what 0.4.0 did not record.

- Its backups have no peer URLs, so a restore has nobody to call. Keeping one old address lets the old members find it, and [any other restore is refused](old-site-across-releases.md).
- Its trials have the same bytes as its real restores. They are taken for real, except at a learner's placeholder with the very same URL.

**Tests.** `TestRestoreWithoutAPurposeIsRefusedAtAnyAddress` and `TestRehearsalsBackupIsRefusedForARealRestore`.

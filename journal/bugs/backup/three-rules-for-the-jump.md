# Tokens fell, and holds ended early, in chains of restores and takeovers

> Area: backup. Status: current. Result: `Inheritance::settle` decides for all three.

**Found by** testers' scripts on real processes: `0.4/takeover-3`, `0.4/takeover-4`, `0.4/takeover-6`, `0.4/takeover-11`, `0.4/backup-4`, `0.4/backup-5` and `0.4/backup-10`. `0.4/J12` came from reading [an earlier entry](revisions-too-long-for-lua.md).

**Cause.** A restore, an import and a takeover each worked out the jump and the hold, from different inputs.

| Find | How it showed | The rule that was wrong |
|---|---|---|
| takeover-11, backup-5 | A token fell by 1.8 or 2.8 million | A restore kept a lead only while the backup was still ahead of the clock. A takeover always kept it |
| backup-4 | A token fell by 500,000 | A `--min-revision` stood still, so two restores began at the same revision |
| backup-10, J12 | 15 digits, and then 13 again | The backup's age added a million revisions a second |
| takeover-3 | A rival got a lock 63 s after a renewal for 100 s | The hold ignored what was left of the last one |
| takeover-6 | The same after 61 s | The hold ignored grants in the log's tail |
| takeover-4 | The same after 6 s, or revisions below the floor | A repeated takeover ignored its flags |

**Fix.** `Inheritance::settle` decides for all three. The jump is the clock's count, plus the inherited lead. If a floor is above that, it is the floor plus the clock's count. A backup's date can only cause a refusal. Each survivor reads its log's tail for grants when it is inspected. A repeated takeover refuses flags that its plan does not meet.

| Weighed, and not built | Why not |
|---|---|
| Count on from the floor by the backup's age | An older file then jumps further than a newer one |
| Raise the hold while the founder converts its folders | That is too late to refuse a long lease, and misses the other survivors' tails |
| Raise the hold in a plan that has begun | Two operators could then hold two plans under one id |

**Cost.**

- A `--min-revision` that is ahead of the count gives a lasting lead, and uses up as much of the 14 digits as the time since 2024 has.
- A file from before such a floor needs the flag again, for good. Before, that ended when the clock passed the floor.
- A cluster that outran the count, and an import under a clock that was reset, now need `--min-revision`.
- A takeover refuses survivors of another release, which would not report their tails or holds. That also gives `0.4/J22` its reason, where the command used to time out.

**Left.** A file is the same bytes whatever happened after it was made, and a restore asks nobody. So no rule can learn of a later floor, a later restore by 0.3.0, or a later flood of writes. Jumping past all that might have happened would give every cluster 16 digits. That part of J12 still needs `--min-revision`.

**A first version gave every floor a lead** (`0.4/ops3-2`, found by a tester's script). Naming the last revision seen, which had been harmless, then made a token fall by 9.5 × 10¹² at the next plain restore. A floor that the count has passed now has no effect again. One case is the price: the same floor is given twice, and the clock passes it in between. The second command sees exactly what a harmless first use shows, so no jump serves both, and [the command now refuses](same-floor-twice.md).

**Tests.** `tokens_rise_and_no_known_holder_is_overlapped` draws chains from any file. It fails with each of three old rules put back alone: the standing floor, the lead that lapses, and the forgotten hold. Also `the_same_min_revision_jumps_further_each_time`, `a_backups_date_adds_nothing_to_the_jump`, and `tests/go/faults/takeover_plans_test.go`.

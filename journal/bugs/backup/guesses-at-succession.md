# Two clusters served with every link up, or a rehearsal stopped production

> Area: backup. Status: current. Result: A successor wins at any contact, and calls the old members.

**Found by** testers' scripts on real processes: `0.4/takeover-1`, `0.4/takeover-2`, `0.4/takeover-7`, `0.4/takeover-9`, `0.4/takeover-10` and `0.4/M4`. `0.4/M10` and `0.4/J2` came from reading the manual and [an earlier entry](takeover-stops-the-wrong-cluster.md).

**Cause.** Nodes guessed which cluster the operator wanted, and a later guess could undo an earlier verdict.

| Find | How it showed | Fix |
|---|---|---|
| M4 | An old site booted before the link was back, and served for good beside a restored cluster | A successor wins at any contact, even against a leader. `restore --no-rehearsal` also calls the old members, whose peer URLs are now in backups |
| takeover-1, takeover-10 | A member that had exited as superseded started again, because a peer claimed a leader | Only `--ignore-successor` on that node lifts its verdict |
| takeover-2 | Once the one survivor's disk was replaced, nobody called the lost site | The lost URLs are in the membership, and every member calls them |
| takeover-7 | The founder's original returned, and that overruled `--no-rehearsal` | With that flag the call names no founder. So members of earlier releases stop too |
| takeover-9 | A second takeover inside a rehearsal stopped production | A rehearsal begins a line of its own, and passes on no lost URLs |
| M10, J2 | A clone that had served passed for a survivor | Serving no longer clears the doubt. A founder that has ever been anywhere else needs a flag |

Letting a successor always win is safe only if a rehearsal is none. So `restore` has `--rehearsal`, and refuses to guess when it takes the place of only some members. If it takes every member's place, no old cluster can run beside it. If it takes none, no old member finds it.

An unopened founder no longer stops anybody, since nothing would lift that verdict if it were cancelled. It only holds elections up.

| Weighed, and not built | Why not |
|---|---|
| Outlive a successor once a majority confirms the leader | It cures takeover-1, and leaves M4 |
| Always require a flag, of both commands | It breaks every script, also where the purpose is plain |
| Spare a cluster that heard the founder's original after the takeover began | It compares wall clocks, and a wrong one leaves two clusters serving |

**Cost.** A real takeover needs `--no-rehearsal` after any earlier reboot. A restore on some of the old addresses needs a flag. A wrong `--no-rehearsal` stops production, until its nodes are started with `--ignore-successor`. Each member publishes itself once more when the cluster moves to format 6.

**Left.**

- Sites that cannot talk both serve until they can.
- A clone with its original's memory has every byte that a survivor has, so no rule on the node tells them apart. Without `--rehearsal`, only a running original protects production.
- A restore with neither flag still guessed, until [it was refused](restore-without-a-purpose.md).

**A tester's scripts then found three faults in this fix.**

| Find | How it showed | Fix |
|---|---|---|
| `0.4/sites3-1` | `member add` of a machine that still ran a trial restore stopped production | A restore with no stated purpose supersedes nothing from a seat where no member ever ran. `TestAddingAMachineThatStillRunsATrialRestoreStopsNothing` |
| `0.4/sites3-2` | A restore at the founding addresses did not call members that had moved | A founder's id counts only in a backup without peer URLs. Only the script shows this |
| `0.4/sites3-3` | `--no-rehearsal` on a rehearsal's backup stopped nothing | It is refused. `TestRehearsalsBackupIsRefusedForARealRestore` |

**Scripts.** Those of takeover-1 and M4 were given `--no-rehearsal`, and those of takeover-9 and 10 found their clusters with `--initial-cluster-state new`.

**Tests.** `TestOldSiteThatServesStopsForARealRestore`, `TestNoPeerBringsASupersededMemberBack`, `TestRehearsalOnAMemberStopsNothing`, `TestMembersThatWereRefilledSinceATakeoverStopTheLostSite`, and `takeover_guards_test.go`.

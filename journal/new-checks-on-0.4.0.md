# Three new checks, run on 0.4.0

> Area: testing. Status: current. Result: Runs new checks on the code from before their fixes.

A check that was written after its fixes may pass on the bugs too. So each was copied into a checkout of `bc9ab468`, whose product code was left as it was.

## Every start on old disks

`stories/old_disks.rs` was copied unchanged. The stories' `Node::membership` had to be made public. The usual run stops at its first failing size, so each size was run by itself. All 16 cases fail:

| Starts that lose the write, of those played | 1 voter | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| No change | 2 of 5 | 7 of 19 | 57 of 231 | 102 of 483 | 265 of 2,087 |
| A promotion | 60 of 135 | 417 of 1,179 | 247 of 1,292 | 83 of 577 | |
| A removal | | 60 of 145 | 65 of 180 | 51 of 265 | 78 of 583 |
| A replacement | | | 25 of 524 | 49 of 669 | 29 of 987 |

## The simulator's takeover

The changes to `crates/sim/src` of `34ee5d17` and `70a6af37` apply to that checkout with `patch`, and build. `tidewater-sim --scenario takeover --count 200` then gives:

| Seeds of 200 that fail with | All checks | Without the first |
|---|---|---|
| "a successor served while too few survivors voted" | 66 | |
| "a takeover's hold ended beside a known holder" | 12 | 27 |

No seed failed for the old site's return, so that part of the scenario has yet to be seen to catch a bug. 0.4.0's faults there took a restore, a rehearsal, a replaced disk or the moment before a successor's call, which the tests on real processes cover.

## Chains of restores, imports and takeovers

`state/chains.rs` calls `Inheritance::settle`, which 0.4.0 lacks. In its place went copies of that release's own rules: `jump_for` for a file, `draw_plan`'s sum for a takeover, and `default_grant_hold` for both. Each file was dated by the true clock. With proptest's seeds 1 to 5:

| Checked | Result |
|---|---|
| Both promises | "a token fell", within 18 chains in each |
| Holders alone | "a known holder was overlapped", within 89 chains in each |
| Tokens alone, in chains with no floor and no lead | Passes, so the copied rules are not simply broken |

An import is modelled only as the restore of a file without an epoch, here and in the test itself.

## The finds' own scripts

The scripts of `0.4/takeover-1` to 12 and 14 to 18, `raft-3`, `backup-4`, 5 and 10, `M1`, `founder-1`, `late-1`, `upgrade-1` and `upgrade-4` pass on 0.5.0, with the flags that founding, restores and takeovers now need. That of `0.4/raft-1` no longer reaches its verdict. It kills a voter while the leader syncs a promotion, which [is now sent only after that sync](bugs/consensus/leader-lost-in-a-promotion.md). The first check above covers its case.

One lead beside them was a founder with a damaged value that its conversion does not read. On real processes nothing was lost. Given 3 s before the takeover, the founder had the value again. With no time it exited after it had opened, and the other survivor took over with `--abandon` and had the value.

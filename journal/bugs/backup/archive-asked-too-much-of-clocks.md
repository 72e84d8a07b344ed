# The fix for wrong clocks broke backups that had worked

> Area: backup. Status: current. Result: Doubt is a field of its own, and the other regressions are mended.

Found by the check of [that fix](archive-dated-by-one-clock.md), before its release.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `0.4/ops3-3` | 0.4.0 restored a second in doubt with 20 s of later writes | Doubt was stored as the time 0, which 0.4.0 took for a date | Doubt is a field of its own. The node's times stay, so 0.4.0 does as with its own uploader |
| `0.4/ops3-4` | After the upgrade an archive filled its volume, and a lower `--keep` freed nothing | No full backup of 0.4.0 could replace an older one | The rule is gone. The order of dates, the spare and [the guard against leaps](two-quick-clocks.md) protect those too |
| `0.4/ops3-5` | Behind one address, every second was refused and nothing was deleted | Two nodes had to agree | If every endpoint answers and only one node has been reached, the uploader's clock is the second |
| `0.4/ops3-5` | The same with a sole voter, and an uploader 5 s ahead | Those two had to agree | The voter is believed, unless it has stepped or is behind the archive while the uploader's clock fits |

The simulator had hidden the last, since that fix turned its uploaders' skews off before a takeover. They are back.

The rule for one address [has since been replaced](one-clock-dated-the-log.md).

## Rejected

- A new magic for segments in doubt. 0.4.0 could then not restore the latest state either.
- Believing any lone node against the uploader. It may be a follower whose clock dates nothing, which is `0.4/backup-3`. So behind one address the uploader's clock must be right.

## Cost

A new uploader gets the same two readings whether its own clock is behind or a sole voter's is ahead. It also cannot tell a load balancer from a node on its own machine whose peers it cannot reach. Serving the one case means believing a wrong clock in the other, as 0.4.0 did. Such a run deletes nothing early unless the archive fails too, and `--at` refuses its span once the dates have run backwards. If they never do, those seconds are off by the clock's error.

## Tests

In `crates/backup/src/tests/dates.rs`: `a_segment_in_doubt_keeps_its_nodes_times`, `an_archive_that_one_clock_dated_is_pruned_at_once`, `one_address_or_a_sole_voter_is_enough_to_restore_and_to_prune` and `a_sole_voter_that_is_seen_to_step_is_doubted`.

`a_single_run_that_reaches_one_clock_saves_everything_and_deletes_nothing` demanded doubt of an uploader with one address. It now also names a silent node, and checks the same. Its former case is in the test of leaps.

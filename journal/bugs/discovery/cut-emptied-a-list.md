# A cut longer than `--hold` emptied a live service's list

> Area: discovery. Status: current. Result: Dates still say who vanished together.

**Found by** a test of [the fix for holds after a cut](holds-at-a-takeover-or-a-cut.md) on real processes (0.4/fix18-1 in the resolver, 0.4/fix18-2 in `render --watch`). 0.4.0 has neither.

**How it showed.** A site with ten live instances lost the store for longer than `--hold`. As the link returned, its list went 10, 0, 10.

**Cause.** Missed changes were replayed at their dates, so the hold began and ran out while the store was out of reach. After a gap longer than `--hold` plus a minute, `render` and a restarted resolver also took whoever had left before that for removed.

**Fix.** Dates still say who vanished together. For lists that have been given out, running or saved, a hold that begins in a replay counts from the present. If such lists lack an instance at the start of the look back, the history is read from their own revision. The first look back of `render` has no list, and goes by dates as before. So does a state file of 0.4.0, which has no revision.

**Cost.** A service that really died during a cut or a stop is held for `--hold` after it, as in 0.4.0. Nothing tells it from one that was cut off.

**Tests.** `a_resolver_that_was_paused_or_stopped_counts_a_hold_from_its_return` replaces a test that demanded the empty list. `after_a_long_pause_only_those_that_vanished_together_are_held` covers `render` and 0.4/clients7-3 too. Both fail without the fix.

## Left, with no attempt

A hold that began before the cut keeps its time, and ends as the store returns if that has run out. The list is then empty until the instances register again, in 0.4.0 too. That was the rest of 0.4/fix18-1, and has [since been fixed](hold-ended-as-a-cut-healed.md). A fix would leave the cut out of the hold's time, but `render` does not know how long it was cut off.

A check of this fix found one more cost (`0.4/fix20-2`). If the history back to the saved revision has been compacted, instances that stopped cleanly meanwhile are held, as in 0.4.0. That is `0.4/M11`, and no fix was tried. It also judged the replacement tests: they fit the promise, but do not time a hold's end.

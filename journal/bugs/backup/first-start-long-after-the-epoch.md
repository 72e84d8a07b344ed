# Tokens after a late first start, or after a file that predates a jump

> Area: backup. Status: current. Result: A restored or imported folder records its epoch.

**Found by** reading the manual (`0.4/M29`) and [an earlier entry](revisions-too-long-for-lua.md) (`0.4/J12`).

## A late first start (M29): fixed

**Cause.** Two restores with one epoch differ only by the jump at their first entry. That follows the clock for 12 hours and then levels off, so that a wild clock does little harm. A twin that had run for weeks was past it.

**Fix.** A restored or imported folder records its epoch. It agrees to no founding once that is 12 hours old. Lifting the cap was weighed: a node cannot tell a late start from a fast clock, and only a refusal is safe for both.

**Cost.** A folder cannot be prepared days ahead. `backup --from-data-dir --accept-loss` still reads it. A folder that 0.4.0 made has no such record, and starts as before.

**Test.** `a_folder_founds_nothing_long_after_its_epoch`.

## A file from before a jump (J12): no fix exists

Take one file, one clock and one command. In the first world nothing happened after the file was made. In the second, a lost cluster went on from it to revision R, by `--min-revision`, by a restore under 0.3.0, or by a flood of writes. The restore reads the same bytes in both, and nobody is left to ask, so it picks the same revision. The operator may have chosen any R up to 2⁶². So the only pick that is always safe is above that, and it leaves no room for a second restore.

What a file can show is used: its lead is kept, and a file that had outrun the clock is refused. The rest takes `--min-revision`. `tests/known-bugs/tools/floor_is_forgotten.py` shows it.

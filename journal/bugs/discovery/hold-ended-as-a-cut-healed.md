# A hold that began before a cut ended as the cut healed

> Area: discovery. Status: current. Result: A preserved list gets its full time again when the store returns.

**Found by** the check of [an earlier fix](cut-emptied-a-list.md), which left this case (0.4/fix18-1).

**How it showed.** A site's instances vanished, and its resolver or `render --watch` then lost the store too, for longer than `--hold`. Half a second after the store answered again the list was empty, though the instances were about to register.

**Cause.** A hold could not *end* while the store was out of reach, but its time ran on. The same went for a resolver that started from its state file while the store was down.

| Option | Verdict |
|---|---|
| Leave the cut out of the hold's time | A hold with one second left ends one second after the return, which is too soon for a fleet to register |
| Take any 10 s between two renderings for a cut | A `--settle` or a reload command of that length would hold dead servers for ever |
| Start a running hold again when the store answers after 10 s without it | Chosen. A restart of the resolver already did that |

The resolver knows the time of its last confirmation. `render` had none, so while it holds a list it reads one key three times in 10 s.

**Cost.** A service that really died is held for `--hold` after each cut of over 10 s. A shorter cut still counts towards the hold.

**Test.** `a_hold_that_began_before_a_cut_starts_again_when_the_store_returns` pauses the store for longer than a hold of 12 s. With 0.5.0 the resolver's list emptied 0.55 s after the return, and the rendered file after 0.51 s.

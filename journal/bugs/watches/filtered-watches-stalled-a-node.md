# Filtered watches that caught up stalled their node

> Area: watches. Status: current. Result: A turn also ends once it has looked at 2,048 changes, in history or among its group's latest ones.

**Found by** the check of streams (`0.4/streams-3`).

**How it showed.** 100,000 watches of deletions resumed from before 200,000 puts. A writer on that node waited 16 s, and seven of eight bystanders lost their sessions.

**Cause.** A stream's turn ended after 64 KiB of output or 256 watches. A filtered watch writes nothing, so one turn read 256 pages of history on the shard's thread.

**Fix.** A turn also ends once it has looked at 2,048 changes, in history or among its group's latest ones.

**Test.** `a_fill_is_charged_for_the_changes_that_filters_drop`.

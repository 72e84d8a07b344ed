# Slow watchers of large revisions starved a fast one

**Find:** front-25, by the tester of the fixes in [long replies and revisions](bug-long-replies-and-revisions.md), which caused it.

**How it showed.** 900 watchers caught up at 60 KB a second on revisions of 500 KB. A fast watcher of other keys got 3 of its 50
revisions in 20 s, and 108 of the slow ones' streams ended for lack of memory.

**Cause.** While room is short, such a revision needs a claim. A reader keeps its claim for as long as it reads, so the slow ones
came to hold all the room. Those who waited polled in no order, and the fast one drew lots with hundreds for each revision.

**Fix.** Claims are granted from one line (`crates/flow/src/memory/line.rs`). A stream is prompt, new or slow, by how long it kept its
last claim. The better pace goes first, and the worse ones must leave it some room: order alone would still make the fast watcher wait
for a slow one to finish, for each revision. Equals go in order, and wait for as long as their line moves. A revision of ordinary size
is shared only within one pace, or slow watchers of the same keys would follow a fast one into its room.

The same case now gives the fast watcher its 50 revisions in 0.1 s, and ends no stream.

**Cost.** Slow watchers together get three quarters of the room that they had. While room is short, a revision of 32 KiB to 4 MiB is
read once more for each watcher, to learn that it is no larger.

**Tests.** The last three in `crates/flow/src/memory/tests.rs`; `TestFastWatcherPassesSlowOnesThatHoldLargeRevisions`.

# Slow watchers of large revisions starved a fast one

> Area: serving. Status: current. Result: Claims are granted from one line (`crates/flow/src/memory/line.rs`).

**Find:** front-25, by the tester of the fixes in [long replies and revisions](long-replies-and-revisions.md), which caused it.

**How it showed.** 900 watchers caught up at 60 KB a second on revisions of 500 KB. A fast watcher of other keys got 3 of its 50
revisions in 20 s, and 108 of the slow ones' streams ended for lack of memory.

**Cause.** While room is short, such a revision needs a claim. A reader keeps its claim for as long as it reads, so the slow ones
came to hold all the room. Those who waited polled in no order, and the fast one drew lots with hundreds for each revision.

**Fix.** Claims are granted from one line (`crates/flow/src/memory/line.rs`). A stream is prompt, new or slow, by how long it kept its
claims. The better pace goes first, and the worse ones must leave it some room: order alone would still make the fast watcher wait
for a slow one to finish, for each revision. Equals go in order, and wait for as long as their line moves. A revision of ordinary size
is shared only within one pace, or slow watchers of the same keys would follow a fast one into its room.

The same case now gives the fast watcher its 50 revisions in 0.1 s, and ends no stream.

The tester of this fix then found load-2: one pause of 1.2 s made a prompt stream slow, and it waited up to 33 s behind the crowd. Letting it fall
only to "new" did not help: slow streams whose windows had opened while they waited read one revision at once, passed for prompt, and took that room.
So a stream is now judged by its last few claims, and a slow one needs three prompt ones to be prompt. Its pace was also read one revision too early. New and slow streams also got a small seat of their own, so that a vast revision's reader cannot leave them with none.

**Cost.** Slow watchers together get three quarters of the room that they had. While room is short, a revision of 32 KiB to 4 MiB is
read once more for each watcher, to learn that it is no larger.

**Tests.** The last four in `crates/flow/src/memory/tests.rs`; `TestFastWatcherPassesSlowOnesThatHoldLargeRevisions`.

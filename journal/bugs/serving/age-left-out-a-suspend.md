# A stale read's age left out a suspend

> Area: serving. Status: current. Result: The consensus thread notes how far the boot clock is ahead, and publishes the time of the last applied probe by that clock (`crates/node/src/runtime/suspends.rs`).

**Finds:** K15 and X5, from the documents.

**How it showed.** A cut-off node whose machine had been suspended for 5 s answered a serializable read with no `tidewater-stale-ms`, which
says that the reply is at most 3 s old.

**Cause.** The age was counted by the node's own clock, which stands still in a suspend.

**Fix.** The consensus thread notes how far the boot clock is ahead, and publishes the time of the last applied probe by that clock
(`crates/node/src/runtime/suspends.rs`). A probe from before a suspend stays before it, even if it is confirmed afterwards.

**Cost.** Two more readings of a clock in each round.

**The rest of X5 has no fix.** A client that asks for a serializable read, or for one node's Status, asks that node not to consult the others,
so it cannot know of newer writes. It can only bound their age: 3 s without the trailer, and what the trailer says with it. Which node gets the
read is the client's choice. A virtual machine whose host hides a freeze from the boot clock still understates the age.

**Tests.** `TestReadAfterASuspendCountsItInItsAge`, `a_time_before_a_suspend_stays_before_it_however_late_it_is_asked_for`.

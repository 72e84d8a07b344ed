# Thousands of long messages kept a shard from its renewals

> Area: serving. Status: current. Result: The parts of long messages, long replies and catch-ups wait in a line, as sockets do (`crates/server/src/front/work_line.rs`), and 32 go at a time.

**Found by** front-10's script, at [ten times its watchers](../../ten-times-the-finds.md).

**How it showed.** 9,000 fast watchers got one deletion of 500,000 keys from a node with two cores. The node answered no renewal for up to 32 s,
and 4 of 24 bystanders' sessions ended.

**Cause.** Two things.

- Each watcher encoded 128 KiB and then yielded. So every one stood in the runtime's queue, a pass took seconds, and a renewal needs five.
- With that mended, sessions still ended. A committed renewal is woken from another thread, and so were the thousands of watchers when their
  revision had been read. While tokio has tasks of its own to run, it takes one from that queue in 31 turns.

**Fix.** The parts of long messages, long replies and catch-ups wait in a line, as sockets do (`crates/server/src/front/work_line.rs`), and 32 go
at a time. Before each batch go the sockets that wait to be read, and whatever other threads have woken. The line keeps an eighth of a busy shard's time.

The longest gap between a bystander's renewals, sent once a second, is now under 2 s, and no session ends.

**Cost.** On a shard that is full of short calls, long messages together get an eighth of its time.

**Tests.** `long_sends_let_waiting_sockets_go_first`, `long_sends_let_what_other_threads_have_woken_go_first`. They test the line. That each sender
joins it is shown only by the script.

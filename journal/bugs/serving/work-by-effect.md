# Work was weighed by a request's bytes, not by its effect

> Area: serving. Status: current. Result: The state reports each command's effort, which counts as replay work.

**Finds:** api-1, api-2, storage-2, storage-3, and part of K31. The testers of the API and of storage found them on real processes.

**How it showed.** A put with `ignore_value` is 20 bytes in the log, and copies the whole value into history. 0.3 MB of such puts ran
all three nodes out of memory, and again at each start. A follower that had missed them died as it caught up. Transactions that
compare a prefix brought no checkpoint, so a start replayed 28 s of them.

**Cause.** Three accounts went by the request's length: write credit, replay work, and the test of history's backlog, which
apply made once for each group of entries.

**Fix.**

- The state reports its `Effort`: the keys that comparisons, recounts of limits and changes of the rules went through, and the bytes that
  puts kept. It counts as replay work, even if the command failed. It is neither hashed nor saved, so it needs no new format.
- Apply waits for history before each entry, and within an entry after a command that kept values, with the state open to readers.
  So a log that already has such puts replays within the bound. `backup --from-data-dir` keeps no history at all.
- `Call::weigh` counts kept values against write credit. A backup no longer holds its shard while apply is in a long entry.

**Cost.** Such writes now go at the pace of puts that send their values, and bring checkpoints as often.

**Left.** A command is atomic. One transaction can still copy every value once, as the quota allows for, and one vast comparison or
deletion still holds apply up for as long as it takes.

**Tests.** In `crates/node/tests/cluster/loading.rs`: `puts_that_keep_their_values_wait_for_history_within_one_entry` and
`replay_is_reckoned_by_what_commands_keep_and_compare_even_if_they_fail`.

# A checkpoint that failed once could lose its room for good

> Area: storage. Status: current. Result: A failed checkpoint leaves nothing behind, and keeps its room.

**Found by** `values_that_puts_keep_leave_a_way_out_of_a_full_disk`, which failed once on `8fff7e1e`, and then in 2 runs of 96 with 32 at a time on four cores. The test is unchanged.

**How it showed.** On a small disk, a node's log took the last byte, and the node never caught up again. If a majority did so, nothing committed.

**Causes,** from a build that logged each measure of the disk.
1. History was told that the checkpoint had taken its room while the run's tail and the index were still in buffers. It took that room.
2. A checkpoint that ran out of room in its index left its finished run behind. That was as large as the next try needed, so none fitted.
3. A second failure in what seemed enough room gave the room to the log for good. But a merge or history can take room for a moment twice.
4. A snapshot that did not fit never got the room of the ballast or history, as a node's own checkpoint does.
5. The log can wait for a large frame while puts still fit. The checkpoint that it waited for was then abandoned each second, because its history did not fit.

**Fix.** Both files are written out before history is sealed, and named only after it, so a failure leaves nothing. Failures count as a wrong estimate only while the log is waiting, when it takes no room. A snapshot that does not fit on top of the node's runs gets twice the room for each try, on the same terms as a checkpoint. A checkpoint that the log waits for goes ahead of history.

**What failed.** With only the third and fourth fixed, the test still failed in 4 runs of 400, and with all but the fifth in 1 of 600.

**Cost.** A node whose snapshot can never fit drops its history for nothing.

**Tests,** in `crates/node/tests/cluster/space.rs`. The first cause needs a race, and has only the test that found it.
- `a_checkpoint_that_fails_in_its_index_leaves_no_run_behind`
- `a_checkpoint_that_fails_in_enough_room_keeps_that_until_the_log_waits`
- `a_snapshot_gets_the_room_of_history_if_the_store_fills_the_disk`
- `a_checkpoint_that_the_log_waits_for_goes_ahead_of_history_while_puts_still_fit`

# The next checkpoint lost its room, and then nothing committed

> Area: storage. Status: current. Result: Apply counts what each entry adds to the next run and index, outside the state and its hash.

**Found by** the tests of storage on real processes with small disks: `0.4/disks-1`, `0.4/disks-2` and `0.4/disks-3`.

**How it showed.** After puts with `ignore_value` (disks-1), or with an index of about 100 MiB (disks-2), the log
filled the disk. Renewals stopped, and not even a deletion committed after a restart. With an index of 45 MiB,
deleting 275 MiB from a large run gave puts only 100 MiB (disks-3).

**Cause.** Each writer had its own idea of a full disk.
- Puts and the log took the log's size for that of the next run. A kept value is in the run and not in the
  log. Neither allowed for the index's growth.
- History left a fixed 32 or 16 MiB, and was never dropped for a checkpoint.
- Puts took the room of a spent ballast.
- Shrinking in place began under 32 MiB, but puts stopped at the index plus 16 MiB, so a node rested between the two.

**Fix.** Apply counts what each entry adds to the next run and index, outside the state and its hash.
`space/needs.rs` makes one figure of that, for puts, the log, history, merges, the ballast and shrinking.
- A put that keeps values holds their room from admission until it is applied. Measuring ten times a second
  is too slow for that: sixteen short requests kept 440 MiB. Each member gives out only its share.
- Puts are refused until a missing ballast fits.
- A checkpoint that did not fit gets the ballast and then the oldest history, if the node's own files fill the
  disk or the log waits. Only if that is too little does the log get its room.
- The log counts the frame that it is about to write, which can be large after a wait.
- A checkpoint is pressing while the log waits.

**What failed.** At first history gave way only once the log waited. The scaled test then once had its puts refused
for a minute at 407 of 700 MiB. The likely cause, from reading, is that history and puts both used a figure that was
a moment old, so the checkpoint missed, and no other write came to make the log wait.

**Cost.** Puts are refused sooner, and history is put off or dropped sooner, by up to two and a half indexes. A
transaction that keeps values needs them free once for each member. It can be refused while the node does not count as
full: in the script of disks-1 all those of 27 MiB are. Apply reads two lengths for each change, which was not timed.

**Left.**
- If something else takes more of a checkpoint's room than the ballast and history can give back, the log still
  fills the disk, and room must be added. The same goes for a disk that an earlier build has filled so. No room
  is kept in the log for deletions alone.
- A node judges kept values by its own disk, so they can still overfill a much smaller one.
- A file system that reports no size is still never found full (`0.4/disks-4`).

**Scripts.** On a busy machine that of disks-2 did not fail on 0.4.0, in three runs with its disk of 600 MiB. A copy that
runs for 300 s, and not 120, failed with disks of 700 and 800 MiB.

That copy has a fault of its own. It stops renewing after a million calls, and takes the silence for a stall. So it
reported the bug after the fix too, at 278 s. With a disk of 700 MiB:

| Build | The script | Result |
|---|---|---|
| Fixed | Stops at a million calls | "Stalls" at that very call. A new renewal is acknowledged, without a restart |
| Fixed | Goes on to 1,150,000 | No stall in two runs. The longest wait was 0.7 s |
| 0.4.0 | Goes on to 1,150,000 | No stall in one run, on a busy machine |

So the copy's failures on 0.4.0 may have been that fault too. The evidence for the bug is the first report, in which no
byte was free and a deletion failed after a restart, and the tests below.

The frequent checkpoints of those runs are no loop. A lone renewal takes 4 KiB of log, and a full disk calls for a
checkpoint, with its whole index, after each 16 MiB: 386,000 renewals made 98.

**Tests,** in `crates/node/tests/cluster/space.rs`:
- `values_that_puts_keep_leave_a_way_out_of_a_full_disk`
- `puts_leave_room_for_kept_values_and_for_the_growth_of_the_index`
- `history_leaves_room_for_a_large_index`
- `puts_are_refused_until_the_ballast_fits_again`
- `a_checkpoint_gets_the_room_of_history_if_the_store_fills_the_disk_or_the_log_waits`
- `a_run_shrinks_in_place_beside_an_index_that_is_larger_than_the_reserve`

`the_log_has_a_checkpoints_room_only_while_that_would_not_fit` now starts without history, since that counts as room.

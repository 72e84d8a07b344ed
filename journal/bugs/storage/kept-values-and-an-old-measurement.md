# Kept values were promised room that a checkpoint had just taken

> Area: storage. Status: current. Result: A put that keeps its value is admitted by the free space of that moment. A stall on a full disk was real, and this is its likely cause.

**Found by** `values_that_puts_keep_leave_a_way_out_of_a_full_disk`, which [failed once on a crowded machine](../../failures-on-a-crowded-machine.md): no deletion was confirmed for 60 s.

**Reproducing it.** Crowding alone did not: 96 runs passed, eight at a time on two cores. Uneven starvation did. Every 1 to 5 s, a random fifth of each process's threads got the lowest priority, with 24 or 26 runs on two cores.

| Build | Runs | That stall | Other failures |
|---|---|---|---|
| Before | 50 | 1 | 2 did not all serve within 60 s of the restart. They kept no logs, and are **not traced** |
| After | 83 | 0 | 4 had a put time out while the test filled the disk |

**How it showed.** The stall was real. A sole voter admitted about 112 MiB of kept values, at the test's scale, just as a checkpoint ended. It then measured 104 MiB free. Each later checkpoint was abandoned for lack of room. So the log was given that room, in case a deletion came, and the test's empty deletions filled it. After that nothing could be logged.

**Cause.** Admission compared the present needs with the free space as last measured, a few times a second. A checkpoint that ends leaves the needs at once, but the room that it took stays in that figure until the next measurement. This follows from the code and the log's times. The figure that admission used in that run was not logged.

**Fix.** Ask the file system, after reading the needs. The saved figure is deleted. Having the checkpointer refresh it was weighed, but a delayed measurement could then put the old one back.

**Cost.** One `statvfs` for each command that keeps a value, on the thread that admits it. Other puts do not get there.

**Test.** `room_that_a_checkpoint_has_just_taken_is_not_promised_to_kept_values` fails without the fix. The table is too small to prove that the stall had no other cause.

# A disk that the store had filled left no way out (storage-4, storage-5)

> Area: storage. Status: current. Result: Room is kept for the next checkpoint.

**Found by** the tests of storage on real processes, with a disk of 600 MiB.

**How it showed.** Deletions filled the last room with log, and then nothing committed (storage-4). After
half of the keys were deleted and compacted, puts were still refused (storage-5).

**Cause.** The log could take the room of the checkpoint that would have trimmed it, and only a whole
checkpoint got the ballast. Dead values went only if all live ones fitted once more.

**Fix.**
- Puts are refused while the next checkpoint would not fit.
- The log stops growing where it would take that checkpoint's room. A trim or a vote goes ahead, and a trim
  joins a write that is waiting. If the checkpoint does not fit anyway, the log may have the room.
- Any checkpoint gets the ballast if the log is waiting or keys have been deleted. It grows with the index.
- Where a merge does not fit, one run at a time is written anew without its dead values. Each makes room
  for the next, and a disk that fills up has ever smaller runs.

**Cost.** In a flood on a nearly full disk, puts can be refused with more than 32 MiB free, until the
checkpoint is written. The ballast takes one and a half indexes.

**Left.** A run shrinks only if its live part fits. So a small deletion from a large run, such as the one
run of a snapshot, frees nothing until there is that much room. A run is named by its revisions and sorted
by key, so no part of it can go before the rest without a new format. These were weighed:

| Way out | Why not |
|---|---|
| Keep room for the largest run | It halves the usable disk, and refuses puts on stores that run today |
| Punch holes, or copy the run's end and truncate it | Deletions are spread over its blocks, so live values must move. A crash then leaves two part files, which no build can load |
| Bound the size of runs | Loading and merging rest on there being about ten, and a snapshot arrives in key order. Today's large runs would stay |
| Remove the run first, since its values are in memory | A crash would lose them. Even where a majority has gone on without the node, [it was not safe](outgrown-voter.md) |

**Tests.** `the_log_leaves_a_checkpoint_its_room_and_can_still_be_trimmed`, `an_ordinary_checkpoint_gets_the_ballast`,
and `a_full_disk_gets_back_the_room_of_deleted_keys_one_run_at_a_time`.

# Freeing a full disk without a second copy (storage-5, operator-41)

> Area: storage. Status: current. Result: A run of values can shrink inside its own file.

## Problem

Nothing is erased before its replacement is durable, and the replacement was a whole second copy. So [a small deletion from one large run](bugs/storage/no-way-out-of-a-full-disk.md) freed nothing, and [a full voter that missed a deletion](bugs/storage/outgrown-voter.md) had no room for a snapshot.

## A run shrinks inside its own file

| Option | Outcome |
|---|---|
| Punch out the blocks that are wholly dead | Not built. It frees nothing if small deleted values are spread among live ones |
| Split the run into files by key | Not built. It is a lasting new format, with hundreds of open files |
| Move the live records towards the front, one atomic step at a time | Chosen. The result is an ordinary run |

A step saves its new blocks and footer in a patch file, renames the run, applies the patch, and renames it back. A start finishes an interrupted step. Since the run has another name meanwhile, a stale patch cannot be applied to a newer file, and a build that knows no patches finds a missing run, not a wrong one. It is done only from format 5 on.

Between steps the footer lists the hole as a block with the next block's first key. No search leads there, so only the scrub had to learn of it.

The live part is written twice, and the room comes back only at the end. So this is the last resort, on a full disk where no copy fits. There a run now qualifies with 32 MiB dead, even if that is under an eighth.

Puts are refused meanwhile, so it does not wait for the disk's budget.

The script deletes 80 MiB of a 400 MiB run, and wants puts to get 60. It passed 3 of 8 runs on four busy cores, so storage-5 stays listed. I first blamed slowness. But the run had shrunk to 320 MiB in all four runs that listed their files, and the three misses among them got 53, 54 and 59 MiB. In the one that I read, a fourth log segment and 11 MiB of history held the rest.

**Dropping the newest history too was tried, and not kept.** A full node keeps one segment of history. Without it puts got 73 to 101 MiB in 25 runs. With it they got 52 to 94 in 17, and under 60 twice. In the miss that
listed its files, history held 26 MiB. So the missing room is retained history, and the only way to give it to puts is to delete it. All disks tend to fill together, so a watch
that had been away for a moment could then find its revision on no member. The store is full again a few megabytes later either way.

## A snapshot builds on the node's own runs

A record that is live in the snapshot, and no newer than the node's checkpoint, is already in one of its runs. So after a snapshot has failed for room, the next is written as an ordinary checkpoint is: an index, and a run of what has changed. The dead values then go as above.

Each reused record is compared with the node's own in memory, so a node with another history reuses nothing. It is not the default, since a whole snapshot also replaces damage that nobody has found yet.

The script of operator-41, where 149 of 150 values were unchanged, passed in its one run. **What is left:** if the changed values do not fit either, the voter still waits. Making room for them means erasing its only checkpoint, which was tried and undone. The script now shows that case.

## Tests

`a_run_shrinks_in_place_and_a_crash_at_any_step_loses_no_live_value`, `a_full_disk_gets_back_the_room_of_a_few_keys_all_over_one_large_run` and `a_snapshot_that_does_not_fit_reuses_the_values_that_the_node_has_and_no_others`. The simulator has no disk that the store has outgrown, so it says little about either path. [An independent check](check-room-without-a-copy.md) added power cuts for both.

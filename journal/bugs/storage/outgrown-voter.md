# One full voter stopped every node's puts (operator-41, X17)

> Area: storage. Status: current. Result: A node that is not serving does not ask the others to stop.

**Found by** a test of full disks on real processes (operator-41), and a comparison of the manual with the promises (X17).

**How it showed.** The store filled three disks, and one follower was down while most keys were deleted. It then
needed a snapshot, which did not fit beside its old checkpoint. It tried for ever, and its notice that the
store had outgrown it made the others refuse every put.

**Cause.** Nothing could free that node's disk but a deletion that could no longer reach it. That is also why the
others had to stop taking puts as soon as one voter was full.

**Fix.** A node that is not serving does not ask the others to stop. One that is current still does, as in 76c9deb, so that a deletion can reach it.

**Tests.** `puts_stop_before_they_fill_the_log_of_the_smallest_disk`, `one_full_voter_stops_puts_only_if_the_store_has_outgrown_it`.
`tests/known-bugs/outgrown_voter_stays_behind.py` shows what is left: the voter that missed the deletion stays behind.

## Going on without a much smaller disk was tried, and undone (X17)

In `754e7b5` a node refused puts for a full voter only if the store could not grow by half on its own disk. That rested on the small voter making room
for a snapshot by itself, which was undone (below). So a voter that 76c9deb kept current, and freed by a deletion, was left behind until an operator came,
and the cluster could lose one voter fewer. The author of the change saw that, and 76c9deb's test, which had been changed to suit it, is back.

X17 therefore stays: the smallest voter's disk bounds the store, like a quota. Deletions, renewals and compactions commit meanwhile. [So do sessions](one-full-voter-stopped-sessions.md). To let other puts go on, remove or stop that voter.

## Making room by itself was tried, and undone (full-1, full-2, full-4)

In `8fbd5e0` such a node removed its own checkpoint to make room for a snapshot, on the word of one sound voter that had applied past its log.
A test of that change on real processes found three faults.

- **full-4.** A node without a checkpoint still acknowledges entries, so a committed entry does not show that a majority holds the state. With one node
  already without its checkpoint, a second removed its own, and the loss of the third disk then left no folder that could be backed up.
- **full-1.** After a restart in the middle, the log took the room, and the node never served again.
- **full-2.** A crash in the middle left runs that nothing removed.

Each could be mended, but the change broke the promise that nothing is erased before its replacement is durable, and only to save an operator
one step. So the node stays behind until it has room or its folder is emptied, and the others go on.

## A small voter did not get its room back (full-5)

**Found by** `puts_stop_before_they_fill_the_log_of_the_smallest_disk` on a starved machine, in about one run of thirty. The log had taken the last byte, and the ballast was gone.

**Causes.**
- A node counts as full, and its log waits, once the next checkpoint lacks room. But it asked the others to stop puts only under 32 MiB. In between it fell behind, and once it was not serving it asked no more.
- A trim shared its frame with the waiting entries. If those did not fit, the trim that would have made room for them was never written.

**Fix, for the second.** A trim whose frame does not fit is written alone, with the last synced term, vote and end of the log.
`a_trim_goes_ahead_of_entries_that_have_taken_the_last_byte` forces it.

**Tried and undone, for the first (last-1, last-3).** In `47ad363` the others were asked to stop as soon as the voter's checkpoint lacked room. With 20 copies of the first test on each core,
the voter was then left behind in 1 of 160 runs, where it had been in 15. But a test on real processes found that every put could stay stopped: beside a voter with `--wal-dir` (last-1),
and in 5 of 8 runs beside a slow voter, even after half of the keys were deleted (last-3). That is worse than one voter that stays behind.

**Left.** A starved voter can still fall behind before it asks, and is then in the state of operator-41.
The lone trim needs a few hundred bytes in the log's segment or on the disk. If another program has taken those too, the log waits for room.

## What stays (K33)

- A member whose disk something else has filled stays behind. It may acknowledge only what it has written, and it has
  already dropped all that it can spare. It catches up by itself once there is room (`tests/known-bugs/crowded_member_stays_behind.py`).
- A node that has just started sends no snapshot or backup until it has read its values. Either holds every value, so
  neither could end before that read. Beginning sooner would only overlap the two, and a node that needs a snapshot asks the other voters in turn.

# History was given up although it could have been kept (K7, X6)

> Area: storage. Status: current. Result: Members join what is left of a broken revision before it is given up.

**Found by** the simulator (seeds 100064 and 4059966), which was then taught to excuse it, and by a review of salvage.

**How it showed.** Every member lacked a retained revision, so the store was compacted past it.

| Case | Cause | Fix |
|---|---|---|
| Three nodes are damaged in adjacent changes | A bad item takes the revisions beside it, so the middle one was lost on all | Each node keeps what is left of broken revisions, as runs of consecutive changes. Before one is given up, the members' runs are joined where they share a change |
| Each node loses another key of one revision | Only whole revisions were exchanged | The same |
| One voter is fresh from a snapshot, and the other two lose their checkpoints | The skipped history was only in their memory, and their logs had no state to be replayed on | A member takes a snapshot only once its sender has sealed the history up to it |
| A crash on a full disk | A checkpoint went ahead of history that would have fitted in the 32 MiB reserve | That history may take half of the reserve, and is written first |
| One disk is full after a compaction | To free the compaction's own revision, the node gave it up for the whole cluster | It drops only its own copy. The revision is given up only if every member lacks it |

A join is never a guess. Every node has the same changes in the same order, and a revision is whole only if
it is covered from a known start to a known end by runs that overlap.

**Cost.** A member's snapshot may wait up to 5 s for that seal, which begins with the transfer, and makes one
small segment. What is left of broken revisions stays in memory until they are whole or compacted. There are two new questions between
peers. An older build answers neither, and is then treated as before.

## What cannot be kept

- **Damage to the same bytes everywhere.** If no member has a change, its previous value, or it together with its neighbour,
  nothing shows what the revision held. A watch is one position, so a gap cannot be passed over without a
  wrong answer, and "compacted" takes all before it.
- **A crash on a disk with no room.** Deletions must go on there. Each adds log, and on a finite disk
  the log must then be trimmed, which needs a checkpoint. If the history of the trimmed entries does not fit
  beside it, either the deletions stop for good or that history is only in memory. It is written as soon as it
  fits, and peers fill the gap, so it is lost only if every member crashes in that state. The simulator
  still excuses exactly those revisions (`ef1900f`).
- **A lone voter whose log has no room left,** even in its spare segments. Renewals must go on, and its oldest history is all that it can free.
- **A lost majority,** whose disks took the only copies. Only reckless seeds are excused for it (`8ae92c9`).
- **More history than the disks hold (X6).** Writes at any rate for four hours fit on no disk. Refusing writes instead would let history stop the
  cluster (P8), and a slow reader that held compaction back could do the same. A silent member is K23.

## History that is dropped on purpose

The simulator does not call `shed`, `relieve_log` or `measure_space`, as the runtime does. With those calls added, 17 of 14,000 seeds failed P5's check.
Each was traced to a node that had logged dropping those very revisions on a full disk, and none to a crash. Sixteen had a lone voter. In the other, both of two
voters were full and dropped a compaction's own revision. The manual states each of these (X6), while the check excuses only a crash. The simulator also goes on with puts
that a full node would refuse. No seed broke another promise. The calls stay out, since they need a wider excuse.

**Tests.** `any_three_damaged_changes_are_pieced_together_unless_they_are_the_same`,
`three_nodes_damaged_in_adjacent_changes_repair_each_other`,
`three_nodes_each_damaged_in_another_key_of_one_revision_repair_each_other`,
`a_snapshot_is_taken_only_once_its_sender_has_sealed_what_it_skips`,
`history_that_a_checkpoint_needs_may_take_half_of_the_reserve`,
`one_full_disk_takes_a_compactions_own_revision_from_no_other_node`. The simulator's excuse for lost checkpoints (`a25e494`) is gone.

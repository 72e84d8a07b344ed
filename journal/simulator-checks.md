# Two of the simulator's checks were wrong

> Area: testing. Status: current. Result: Two failures in 4,000 fresh seeds were faults of the checks.

Both showed in 4,000 fresh seeds, from 30,000,000 on.

**"Lost a log that no fault took"** (seeds 30000098, 30000810, 30001427, 30002576, 30002748). A node now notes each change of its
folders, and takes a log from before one for superseded. The check expected a log that was rolled back to keep its incarnation even
then. At first it excused every rollback of the log alone, which a review by another model found too broad. It now excuses only a rollback of
the log alone to before the node's folders were exchanged, or a log from before a copy. The node notes an exchange only at its next
start, so an image from between the two counts as before it (seed 46003675).

**"A node destroyed the only copy"** (seed 30003150). Two of three voters acknowledged an entry and crashed, and came back with their
volumes not yet mounted. The leader, whose disk had stalled, then counted it committed. The product was right: a majority had synced
the entry, and both copies were intact. The check listed what a fault had taken only among the entries that had committed by then.
Counting unmounted volumes passes the seed, but no longer catches the planted bug `ErasedLog`. So an entry that commits after the
last fault is now excused only if some fault found a copy of it and left none. The check is also stricter in one way: an entry that a
start finds in a log after all is no longer excused.

## Faults that are dealt again

The simulator had stopped dealing some faults after failing seeds, or had excused them (K42), and started nodes in another order than
the product (K45).

| Commit | What it held back | Now |
|---|---|---|
| 3e7bfe6 | Faults on most nodes before each had saved a change of members | Dealt |
| 3e7bfe6, b7728a0 | A damaged or restored node was allowed to stop as foreign | Only one on another cluster's folder may |
| 3e7bfe6 | Damage to a frame that not every member had | Dealt only in reckless seeds. [A repair lost writes, and was undone](bugs/storage/damage-without-a-majority.md) |
| cbca601 | A trim whose sync failed counts as made | Kept, since that frame can survive. If a start finds that it did not, its entries count again |
| a0e1583 | It narrowed an earlier excuse for lost history | See [the history that could be kept](bugs/storage/history-that-could-be-kept.md) |

Nodes now sync their folders, enrol again after a repair, vote before they have read their checkpoint, and start a second time if that
proves damaged, as the product does. Seed 40004415 failed because no simulated node ran the job that lets it fetch again the history
that it had dropped for room.

## Seed 48037090 (open)

An empty learner of a restored cluster stops as foreign when the sole voter is given another cluster's folder. By reading, the node is right, and the simulator assumes three voters there. The check is unchanged, so the seed fails.

## Seed 48630478 (open)

It fails with "the history of revision 53 was given up". Three of four nodes had lost a checkpoint or a data volume. The fourth's disk was then filled, and it dropped revisions 2 to 53 to make room. That is X6 in the known issues, and the check was not widened to excuse it.

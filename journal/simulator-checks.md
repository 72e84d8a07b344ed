# Two of the simulator's checks were wrong

Both showed in 4,000 fresh seeds, from 30,000,000 on.

**"Lost a log that no fault took"** (seeds 30000098, 30000810, 30001427, 30002576, 30002748). A node now notes each change of its
folders, and takes a log from before one for superseded. The check expected a log that was rolled back to keep its incarnation even
then. At first it excused every rollback of the log alone, which a reviewer found too broad. It now excuses only a rollback of
the log alone to before the node's folders were exchanged, or a log from before a copy.

**"A node destroyed the only copy"** (seed 30003150). Two of three voters acknowledged an entry and crashed, and came back with their
volumes not yet mounted. The leader, whose disk had stalled, then counted it committed. The product was right: a majority had synced
the entry, and both copies were intact. The check listed what a fault had taken only among the entries that had committed by then.
Counting unmounted volumes passes the seed, but no longer catches the planted bug `ErasedLog`. So an entry that commits after the
last fault is now excused only if some fault found a copy of it and left none. The check is also stricter in one way: an entry that a
start finds in a log after all is no longer excused.

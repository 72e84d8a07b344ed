# Full disks and large deletions

> Area: storage. Status: current. Result: Deleting and compacting frees a full disk without taking the cluster down.

**Problem.** Filling a 1 or 2 GiB disk, then deleting and compacting as the manual said, took the cluster down, once beyond a restart. A 512 MiB disk wedged on 4 MB of live data. One delete of 50,000 keys of 32 KiB stalled every node for 5 to 7 s, where 70,000 keys of 23 KiB took 8 ms. All had one shape: a circle of waits. The Compact waited for apply, apply for history to be sealed, the seal for room, room for a checkpoint, and the checkpoint for the seal.

## Deleted values are no backlog

Deletions were exempt from history's 384 MiB bound only above 65,536 keys. A threshold in bytes beside it would still miss a hundred deletes of 16 MB, or a transaction, or a lease. A deleted value was in memory before, so no deletion counts now. Puts do, so memory stays within the bound plus the live data that there was.

## What gives way

Of log, checkpoint and history, only history can be lost without breaking a promise: a watch is told "compacted".

| Option | Outcome |
|---|---|
| Refuse puts while there is not room to record the deletion of everything | Halves the usable disk, and is no help when something else fills it |
| Seal the compaction's own revision without its previous values | It is the delete, so this saves nearly all. But a peer that has not applied the Compact could fetch it and answer an old read wrongly |
| **Leave history unwritten** | Chosen. It becomes a gap, which peers fill or compaction takes |

So history leaves the last 32 MiB alone, and is refused before it writes, since a failed write takes the log's room for as long as it runs. A checkpoint that frees room does not wait for it. Checkpoints fall due when the uncovered log reaches half of the free space, and when a quarter of the data has been deleted from a full disk. A ballast of 4 MiB is the room for that checkpoint when something else has taken the last byte.

## What I got wrong

That passed with three equal disks of 512 MiB and 1 GiB. With 2 GiB and 4 KiB values it wedged again. Checkpoints are interleaved, so equal disks are not equally full: the leader had room and took puts, while both followers' logs ran out, and then the delete had no majority. Refusal at the door of the full node is not enough.

So each full node tells its peers ten times a second. The notice is shaped as a plea with a price of zero, which the first release reads and ignores.

- *Refuse everywhere once any voter is full* lets a stray log file on one machine stop the cluster.
- *Refuse only where the voters with room are no majority* was my second try. It cured that run, but a test with one full follower wedged it for good: the deletion was behind 300 MiB of puts that its log could not take. Having it jump to a snapshot instead needs a log that can be reset while a write is stuck, which is too much risk for this.
- Chosen: both, by cause. If the node's own files take over half of the disk, it drops its oldest history, and when one segment is left, puts are refused everywhere, as at the quota. Otherwise only the majority rule holds, and the node drops history only when its log cannot be written.

The same run tried a delta that could not fit once a second, each time to the last byte. A checkpoint that failed for room now waits for more room or less data.

## The young log

The first segments of a new log are short, so that it starts quickly, and had to grow while two whole spares stood by. Moving on after a failed write would leave a torn frame before a later segment, which looks like damage. So the writer leaves a short segment as soon as a whole spare exists.

## A stop on a full disk

Seed 100064 on `6fb46fa` lost a revision's history: a lone voter finished a checkpoint with no room to seal, and crashed. Was the system wrong, or the check?

| Option | Verdict |
|---|---|
| Keep the log and the old runs until history is sealed | They hold the room that the seal needs, so this is the circle of waits again |
| Let such a seal use the last 32 MiB | Helps only with short histories, and takes the log's room, in which the compaction must arrive. Later [chosen for a node that is being stopped](last-copies.md) |
| **Accept the loss, and nothing wider** | Chosen. P5 allows "compacted", and P1 is about the keys |

The first exception was too wide: any revision up to the newest that any node had ever left unsealed, even if it was sealed a moment later. And the old check was weaker than it looked, since a loss showed only when it was the newest revision. Any other was compacted past, which the oracle followed. Now each retained revision that is given up must lie in a span that some process still had unsealed when it last ran. My first try left out "retained", and failed 4 seeds in about 2,000: a node fresh from a snapshot gives up what the others have just compacted, which loses nothing.

Seed 4059966 showed a second cause, with no full disk in it. One voter of three had just taken a snapshot and had yet to fetch the history that it skipped. The other two had that history only in memory, and lost their checkpoints. Their logs held the entries, but no state was left to replay them on. The sender of a snapshot [now seals that history first](bugs/storage/history-that-could-be-kept.md).

## What is left

A new base is written beside the old one, so deleting a small part frees the checkpoint's room only if the rest fits in the free space. A member whose disk something else has filled falls behind once it has no history left to drop, until it has room.

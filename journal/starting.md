# From exec to the first answer

> Area: storage. Status: current. Result: A start reads only the part of the log that it needs.

[cold-start.md](cold-start.md) has the index and the runs. This is the rest of a start.

## The log
Opening it read every segment and spare: 386 MB and 3.0 s, for a tail of 37 MB. It now reads from the segment
that holds the checkpoint's entry. In one trace of 23 segments, 380 MB, that was one segment and six pages.

| Question | Options | Chosen |
|---|---|---|
| The terms of unread entries, which Raft needs at once | A new list in the checkpoint; the first frame of each segment, which misses a term that begins and ends inside one; the checkpoint's reigns | The reigns. They left out leaders of format 1, which would have told a peer a wrong term after a rolling upgrade, so apply notes those too |
| A damaged first frame can make a used segment look like a spare | Scan the first spare whole, 0.13 s; trust the mark, which lags by 0.5 s | Neither. A spare holds a checksummed *blank* where its first frame will go. Anything else there is scanned whole |
| When to index older segments | At once in the background, which is 2 s of the disk during the fleet's start; on demand | On demand, newest first, since a later frame may replace earlier entries. Trimming needs only each successor's first frame |
| Damage in what is read | A second set of rules for part of a log | Read the whole log, and judge it as before |

Damage before the checkpoint was always passed over, by starting the log after it. It is now found by the scrub or by
a peer's request, with the same result. Not built: starting and stopping inside a segment, which would save 16 MiB on average, or 0.13 s.

History opened each file to learn its size, which is a read for each cold inode. Upkeep does that after the start.

## Leases
A renewal removed from and inserted into a persistent ordered set. The order of expiry, by deadline and then id, must stay exact.

| Option | Verdict |
|---|---|
| A slot for each millisecond | As many slots as log entries, so nearly the same tree |
| Move the item at each renewal | A second cache miss, to mend the place of the item that fills the hole |
| Leave each lease filed until its old deadline comes | Revoked leases with long TTLs pile up, and the look ahead for mass expiries sees stale deadlines |
| **Append to a slot of 32 ms, count the old item as stale, sort a slot only if it comes due** | Chosen |

Three alternated runs of the state benchmark, in the test profile on a busy machine:

| | Ordered set | Wheel |
|---|---|---|
| Renew one of 40,000 | 688, 528, 485 ns | 88, 120, 333 ns |
| Renew one of 400,000 | 1,700, 973, 1,170 ns | 369, 372, 357 ns |
| Expire one of 40,000, with 3 keys | 6.5, 5.3, 4.8 µs | 5.1, 4.2, 8.1 µs |

## Timers and syncs
Five nodes with almost no data on one busy machine, from the last log being open until all serve:

| | Before | After | What went |
|---|---|---|---|
| All five, 4 runs | 210 to 215 ms | 38 to 47 ms | The first survey was sent before any link was up, and repeated after 100 ms. Then came 100 ms for the others to finish theirs, now 25 |
| One dark, 3 runs | 3,537 to 3,545 ms | 3,046 to 3,053 ms | Those, and a wait of 0.3 s for stragglers that followed the 3 s wait for them |

`strace` counts seven to nine syncs before a node serves. Four are of folders, so that a listing is durable before
it is acted on. One is of the last frame, which may be only in the cache. The election and the first entry take two
to three, and the mark's is in the background. An ordinary restart writes no identity or stamp. One more, of the log's
folder after opening the mark, guarded nothing and went.

## Voting before loading
A vote rests on the log. So consensus starts with an empty state and no apply thread, and the index is installed as a snapshot
would be. Until then the node trims nothing and takes no peer's call, which would otherwise get a snapshot of nothing.
A damaged index is found only after the node has voted. Teaching every job to cope with that would have been a second
recovery, so the node stops its threads and starts again in the old order. The gain is the index's time, 0.4 s for 2,000,000 keys, with a machine dark,
and the election's 0.04 s otherwise. The simulator starts nodes in this order too, and `nodes_vote_while_their_checkpoints_load` covers it.

## Probes
Nothing answered until the node had started, which for a founder can be never. The front end needs a node, so a small acceptor
holds the ports meanwhile. It must tell probes from gRPC clients without taking their bytes, so it peeks: at the preface, or at
the protocols in the TLS greeting. A client that offers only `h2` is handed to the front end untouched.

## Memory
jemalloc gave freed pages back within 10 s, and a fleet that has just died takes 30 s to return. Never giving them back cut the slowest
instance of a blip from 100 to 135 ms to 52 to 76, for 135 MB a node. They are now kept for up to two minutes; that setting was not timed by itself.
It does nothing for a process that has just started. Touching pages beforehand was not built: each thread allocates from its own arena, so the
shards would have to do it themselves, just when the first clients arrive.

## Measuring
The benchmark first put the node in its control group just after spawning it, and reported 0.4 to 0.6 s. The move takes
tens of milliseconds, in which a fast disk delivers most of what a start reads. Held at a lock until it is in the group, the same build took 1.6 to 1.8 s on a busy machine.

These runs were on a machine with several times more work than cores, so they show the shape and are no figures for the docs.
All but the first were cut early, after a checkpoint that a merge had brought forward; the benchmark now passes over those.

| Data | Tail, in the fleet's seconds | Index | First answer |
|---|---|---|---|
| 2,000,000 keys of 1 KiB | 19 | 33 MB | 2.02, 1.20, 1.95 s |
| The same | 4 | 32 MB | 0.88, 0.74, 0.74 s |
| 10,000,000 of 100 B | 8 | 137 MB | 1.99, 1.89, 1.77 s |
| 2,000,000 UUIDs | 14 | 88 MB | 2.54, 2.04, 2.15 s |
| 20,000 of 100 KB | 9 | 6 MB | 1.30, 1.08, 0.99 s |

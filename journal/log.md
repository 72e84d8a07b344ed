# The log: one frame per sync

> Area: storage. Status: current. Result: Each sync writes one checksummed frame, so a torn tail is told from damage.

## The problem

After a power cut all five logs may end in a torn write, and must heal unaided. Damage to anything
that was synced must be reported, because this node may be the one that made a majority. Both look
like a bad checksum.

## Options

| Option | Verdict |
|---|---|
| `raft-engine` | Not built here. The project's earlier measurements had its default mode drop 3,976 of 8,000 synced entries after 8 KiB were zeroed mid-file, and its strict mode refuses a torn tail. |
| A checksum per entry, and "a good entry after a bad one means damage" | Wrong. Sectors of one unsynced write land in any order, so a plain power cut would read as damage, on all five nodes at once. |
| A second sync for a commit record | Right, and doubles the time of every write. |
| **One frame per sync** | Chosen. |

A frame is written only after the one before it is durable, so at most one frame is ever in doubt,
and the header of any later frame proves that a bad one had been synced. That leaves damage that
runs to the end of the log, which is the likeliest kind for a test or a truncating copy to make. For
it, the frame's number goes into a second file after each sync. That file is never synced: whatever
version survives is a true lower bound, and it costs one write to the page cache.

What remains is a power cut right after a sync together with damage to that same frame. It is the
same as a rolled-back disk, which consensus has to catch anyway.

Three things came out of working through the cases rather than out of a failure:

- After a failed `fsync`, Linux keeps the pages readable and calls them clean. A restarted process
  would read a good last frame that is not on the disk, and its own sync would succeed. So start-up
  writes the last frame again. The simulated disk behaves the same way, and a test holds it.
- A client could store a value that looks like a later frame, turning a torn tail into "damage" on
  every node. Checksums are seeded with a salt that clients cannot know. With the segment number
  and offset in the seed as well, recycled files need no zeroing.
- Repairing a damaged log destroys the evidence of the damage. A marker file covers the time until
  the log itself records that entries were lost.

## Numbers

`log_bench`: one 1,000-byte entry a millisecond; ext4 with `discard` on a virtual disk. Single runs
while other builds loaded the machine, so they compare options and no more.

| While | Took | Sync p50 | p99 | max |
|---|---|---|---|---|
| Appending to a growing file | | 0.29 ms | 2.88 ms | 165 ms |
| Appending to a zero-filled file | | 0.20 ms | 0.47 ms | 4.3 ms |
| 1,000 MiB is written beside it, synced once | 0.47 s | 0.22 ms | 49 ms | 69 ms |
| The same as a checkpoint, synced every 1 MiB | 1.5 s | 0.29 ms | 0.76 ms | 2.1 ms |
| That file is unlinked | 0.13 s | 0.20 ms | 23 ms | 23 ms |
| It is shrunk 16 MiB at a time, then unlinked | 0.19 s | 0.30 ms | 1.9 ms | 2.0 ms |

Zero-filling matters less for the median than for the tail: a growing file's sync needs a journal
commit, and so waits for every other writer on the file system. Small steps make a checkpoint three
times slower and take it out of the latency tail, which is the right way round.

## Start-up

Opening reads every segment, because damage has to be known before the node votes. It first read
each into a fresh 16 MiB buffer, and opening 400 MiB took 0.70 s. With one buffer reused it took
0.16 s (single runs, warm cache, a busy machine): the cost had been page faults, not checksums.

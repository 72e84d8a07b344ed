# Streamed lists come from history

> Area: serving. Status: current. Result: A RangeStream holds one page, so any number finish during writes and compactions.

## The problem

A RangeStream took a snapshot, and so kept alive every value that was replaced while its client read. Past the memory budget only two such replies may go on. The others ended inside a message, which Go reports as `unexpected EOF`, and nothing was logged.

## What ships

A stream keeps its next key and its revision. Each page is read on a worker from the live tree, with later changes undone from history. It is counted at its true size, and queued as one whole message, so a status always follows a message that can be read. While memory is short, pages have 32 KiB and the stream waits. A *hold* lengthens a compaction's grace to at most ten minutes, unless it takes [too much of the disk](bugs/storage/stalled-list-filled-the-disk.md).

| Option | Why not |
|---|---|
| Keep the snapshot, and turn to history when it outgrows the budget | Two paths. It still takes 8 bytes a key and loads every cold value first |
| Pages with no hold, as in etcd | 0.5.0 promised that a stream outlasts a compaction |
| Reset a cut stream with `REFUSED_STREAM`, for a better code | That means "not processed", and clients repeat the call |

## Result

One member, ten lists of 500 MB at 18 MB/s each, 1,500 pod writes a second, and a compaction every 10 s. Single runs on three shared cores.

| | Finished | Peak memory | Store's cores | Write p99 |
|---|---|---|---|---|
| Before | 6 | 1,020 MB | 0.81 | 56 ms |
| Pages | 10 | 878 MB | 0.66 | 133 ms |
| etcd 3.7 | 0, all compacted | 1,374 MB | 1.01 | 3.1 s |

A page probes every segment that was sealed since its list began. At 10 GB that is hundreds, and has not been timed.

**Still cut inside a message,** and now logged: a plain Range that outgrows the budget, and any stream whose client has stopped reading.

## Keys only

Each pass over a list's records missed the cache once a key. One prefetched pass replaces five. For 400,000 keys the node's CPU fell from 0.27 to 0.13 s, and the median call from 385 to 248 ms.

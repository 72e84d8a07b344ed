# Checkpoints: a base and a delta

> Area: storage. Status: superseded. Result: Format 1's checkpoints; replaced by [keys first, values later](cold-start.md).

This is format 1. [Keys first, values later](cold-start.md) replaced it.

## The problem

The five nodes may lose power with the fleet, and must serve 5 s after they start. Loading 2 GB takes
about 2 s of that, so replay has about a second: 200,000 puts, or a minute of the steady fleet.

I first wrote the whole state each time, and expected a checkpoint to be cheap background work. A
profile of one node said otherwise: by my estimate 3 to 4 core-seconds for 2 GB, nearly all of it in the kernel,
copying into the page cache. At one every 97 s (1.5 s of reckoned replay), five nodes would write
110 MB/s between them to record 4 MB/s of changes, and each would spend a whole core for seconds in
the middle of every blip. Checkpointing less often made replay longer. No period suited both.

## Options

| Option | Verdict |
|---|---|
| Reuse the chunks that did not change | Writes are spread over the whole key space, so every 1 MiB chunk changes within seconds. Not built. |
| Replay history instead of the log | The same number of puts, one at a time. Not built. |
| A chain of small deltas | Applied one after another at start-up, on one core, with no saving for hot keys. Not built. |
| One cumulative delta, merged while the base is decoded | Two files at most. Loading stays parallel. Built. |

Finding the changed keys needs no bookkeeping, since each record has its revision. Deleted keys do:
apply lists tombstones, and the checkpointer keeps those of keys that the base holds. The state's
hash, in the delta's head, checks the result of the merge at every load.

Deltas grow, so a new base is written when their sizes add up to the base's, or one reaches a quarter
of it.

## Numbers

One node pinned to 3 cores of a busy shared machine, single runs, from the `measure` example: load
2,000,000 keys of 1 KiB, overwrite 1,000,000 at random as fast as possible, and restart at once with
a warm page cache. This is the worst case for replay, 25 to 30 times the fleet's write rate.

| | Whole state each time (`3056433`) | Base and delta |
|---|---|---|
| Overwrites a second | 101,000 | 77,000 |
| Their p99, and the worst | 194 ms, 370 ms | 30 ms, 46 ms |
| Loaded after | 2.9 s | 1.6 s |
| Serving after | 11.3 s | 5.6 s |

Other changes fell between the two runs (the period went from 1.5 to 0.6 s of work, the rest after a
checkpoint from twice its length to once, and opening the log got faster), and the machine's load
differed, so only the direction is sure. Throughput fell: with uniform random keys at this rate a
delta saves little, and there are more of them.

The drill's `blackout` on the same shared machine, with 6,000 instances and the five nodes killed
10 s after 2 GB had been loaded, had them serving 4.4 s after the restart (one run, warm page cache).
On the node whose log I read, 1.2 s went on loading and about 3 s on replay and the election.

## A bug that the design invited

I kept tombstones only for keys created before the base, and rebuilt that set at start-up from the
delta's tombstones. A key of the base that was deleted and made again has no tombstone in the delta,
and a later creation revision. Deleted once more after a restart, it was missing from the next delta.
My test restarted between deletions but never made a key again. The simulator found it, through the
hash that every load checks.

## Out of the blip's way

With 2,000,000 keys, one blip had a ready p99 of 276 ms, against 47 ms with 100,000. Its profile had
the checkpoint and history threads at 1.3 cores and more, 70% of that in the kernel, clearing fresh
pages for the page cache. In a virtual machine that hands free memory back to its host, such a page
costs ten times the write, and a 1 MiB write held a core throughout.

Why were bases written in a blip at all? The drill had just loaded 2 GB. A node wrote a base part of
the way through the load, rested as long as that took, wrote a delta of up to 1 GB, rested, and only
then wrote the base that it needed. Changes, in `0002200` and `56c2d02`:

- Live data that has grown by a quarter gets a base at once, and the rest ends when the flood does.
- Files are written 128 KiB at a time with a 1 ms sleep after each, unless they are falling behind.
- A checkpoint drops its predecessor from the page cache as it goes, and so gets pages that are at hand.

Dropping a file's own pages after each sync would be cheaper still, and was built for segments
(`cd078fc`, removed in `af538fd`). It makes every restart and every catch-up read from the disk; see
[history](history.md#at-full-size) for what that costs.

The gain is not proven. `blip --instances 40000`, ready p99:

| | Before | After | Withheld |
|---|---|---|---|
| A calm host, `--warm-up 10`, only `0002200` | 38 ms | 41 ms | 0 s |
| A busy host, `--warm-up 15`, alternately | 1,286 and 1,196 ms | 741 and 811 ms | 125 to 184 s |

The first base after a load has no predecessor to take pages from. On the busy host it took 13 to 26 s
and still overlapped the blip's first half. Putting checkpoints off while leases expire was not built.

Before these changes, `steady` at `d8203a0` had a put p99 of 8.9 ms (120 s, 20 s withheld). The p99 of
each second was 7 to 16 ms in the first 25, while the nodes wrote such bases, and 6 to 14 ms after
that, with a median of 8. The four compactions and the later deltas and seals cannot be picked out.

## What is still wrong

While a base is being written there are no deltas. Under a sustained flood, a power cut at the end of
one leaves several seconds of replay. Throttling writes to the disk's checkpoint rate would bound
that. I chose throughput, since the fleet's rate is nowhere near it. It grows with the state: one node
killed about 20 s after 10 GB had been loaded had 5.9 GB of log, and replayed for 10 s.

## Staggering

Different periods for each node would drift into step now and then. Instead every node counts the
same replay work for the same log, and each checkpoints at its own offset within one shared period.

# What a node spends on keeping its copy

> Area: storage. Status: current. Result: Cuts what every node spends on applying a fleet of 400,000.

## The problem

At 400,000 instances every node ends 148,000 leases a second for 2.7 s, beside 13,000 starts, 150,000 renewals and 30,000 puts a second.
It also indexes and seals those changes, writes checkpoints, and matches each change on every shard. The aim was 2.5 µs for
a lease. **It was not met: a lease takes 4.5 µs, where it took 6.7.**

## The roofline

Counted, not measured. A key's removal reads about 20 lines that are not in the cache: 9 of its leaf, 9 of the lowest branch, and 2 of
its record. The lease adds 8. Those 88 lines take 0.7 to 1.4 µs if [all their misses overlap](apply.md). Four descents of five levels, done
twice, four tombstones and four slots of history are about 1 µs more. So this tree's floor on one thread is about 2 µs.

## Result

`cargo bench -p tidewater-node --bench blip`, which now has real hubs and UUID keys too. Old (`0366d49`) and new (`0540f44`) ran alternately, three times
each, without LTO, on a 32-core AMD EPYC virtual machine with the files in memory. Three copies ran at once, and nothing else, so memory was
contended. Median and range of CPU time. In other runs with plain keys, both ended with the same state hash.

| | Before | After | With UUID keys: before; after |
|---|---|---|---|
| Expire a lease of 4 keys, µs | 6.7 (6.1–6.9) | 4.5 (4.4–4.7) | 7.2; 5.4 |
| Start an instance, µs | 20.5 (19.2–20.8) | 17.0 (14.7–17.9) | 18.9; 16.0 |
| Put, µs | 3.2 (2.8–3.4) | 2.6 (2.4–2.9) | 3.2; 3.0 |
| Renew, µs | 0.66 (0.57–0.70) | 0.52 (0.50–0.66) | 0.65; 0.55 |
| Furthest behind the log, s | 1.2 (0.85–1.4) | 0.15 (0.07–0.19) | 1.5; 0.65 |
| Checkpoints, s of the 15 | 9.7 (9.0–11.0) | 1.7 (1.7–2.0) | 8.4; 2.6 |
| History, s | 4.7 (4.4–5.0) | 3.5 (3.0–3.7) | 5.1; 3.6 |
| Matching on two shards, s | 2.2 (2.2–2.5) | 2.0 (1.8–2.0) | 2.4; 2.1 |

The new build also has [a longer period between checkpoints](replay-bound.md) (`0246a1b`). That is most of the checkpoints' gain, and part of
apply's, which copies fewer nodes for snapshots.

## The steps

**Prefetches, and leases by index** (`95e2062`). Side by side on a busy machine, once: an expiry went from 7.1 to 5.8 µs, and a renewal from 0.96 to 0.58.
Puts and starts did not move. Its three parts were not timed apart:

- Loads stood in for prefetches, and a load that misses stops the core once its window of instructions is full. The checkpoint's walk had none, and waited for every record.
- The directory of lease pages was a tenth of apply. It now has a second level of pages, and a removal leaves a gap where it moved half a page.
- The nearest deadlines are a sorted list with a cursor, where they were a tree.

**History and matching** (`8603576`). Indexing, sealing, freeing and matching prefetch their records. An index sorts keys as numbers, seven
bytes at a time, where it hashed and then compared them. One copy at a time, three runs each of `0246a1b` and `0540f44`: history took 4.2 s (4.0–5.8) and
then 3.0 (2.8–3.6), and matching 2.3 s (2.2–2.5) and then 1.9 (1.9–2.0). An expiry took 5.3 µs (5.2–6.1) and then 4.7 (4.3–5.4), which is within the noise.

**A vast lease** is in [expiry.md](expiry.md#on-all-cores).

## What did not pay

| Option | Figures | Verdict |
|---|---|---|
| Slabs of 16 pages, since the allocator's heaps of slabs showed in the profile | Expiry 4.7 µs against 4.5, and start 15.6 against 17.0, in the runs above | Within the noise |
| A core of its own for apply | All ready in 6.3 s against 5.4 on 8 cores, and in 2.9 against 2.6 and 2.7 on 16. Put p99 16 ms against 18, and 32 against 29 and 33 | It costs a shard, and apply outranks shards anyway |
| Removing a batch's keys in order | 64 keys among 80,000 leaves share only what is cached | Not built |
| Removing ordinary leases' keys on several threads | It adds CPU, and a replica of four cores has none idle in an expiry | Not built |

The core was tried without code: a node started on one core fewer, and `taskset` then moved apply to the spare one. Those are single runs of
[the burst on one node](../docs/capacity.md#sizing), in which apply is far from full. On 16 cores the busiest generator was full too.

## What is left

Two thirds of an expiry is the key tree, mostly waiting for leaves and the lowest branches. The lease maps and tombstones are an eighth each.
In the expiry apply needs about one core of this machine, so a core half as fast still slows the lease clock. Every shard still matches every change,
at about 0.4 µs each. Decoding the log hardly showed in the profile, and was left alone.

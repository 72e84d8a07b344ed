# History: key-indexed segments, not an LSM

## The problem

Three hours of the fleet's writes are 32 million revisions. Thousands of clients resume from
anywhere in them, most of them for a key or prefix that hardly changed, while the oldest hour is
compacted and the node keeps committing on three cores. Memory and start-up must not depend on the
length. After a failover, 800,000 watches resume from a few seconds back, on the front-end threads.

## Segments against fjall

Both were built behind one benchmark in commit `62e6f97` (`crates/storage/examples/history_bench`,
with `--lsm`). The LSM is fjall 3.1 with a 128 MiB cache, two workers and no journal syncs, and two
keyspaces: revision to record, and (key, revision) to nothing. It was given an easier job, since it
stores no previous values. The two delivered the same number of events in every case.

This compares the stores by themselves on the traffic of `steady` and `catch-up`; the LSM was never
put under a server. One hour: 10.8 million revisions of 100 B values, skewed over 2 million keys.
Single runs while other builds loaded the machine, so only large ratios mean anything.

| Writing | Segments | fjall |
|---|---|---|
| Time, at up to 300,000 changes a second | 37 s (kept up) | 106 s |
| CPU, less the 19 s that generating the changes took | 27 s | 132 s |
| Appending 300 changes: p50, p99, max | 0.034, 0.12, 1.6 ms | 2.0, 4.0, 511 ms |
| Bytes written, and kept | 1.88 GB, 1.88 GB | 4.18 GB, 1.70 GB |
| Opening | 4 ms | 167 ms |
| Dropping the oldest third | 0.23 s, writes nothing | 45 s, writes 1.7 GB |

| Resuming from 20 to 60 minutes back, one thread | Clients | Events | Segments | fjall | Segments, cold | fjall, cold |
|---|---|---|---|---|---|---|
| A quiet key | 5,000 | 11,919 | 0.9 s | 1.0 s | 3.1 s | 4.9 s |
| A config key | 2,000 | 1,127,858 | 0.5 s | 9.0 s | 5.4 s | 17.3 s |
| The global key | 5,000 | 2,512,940 | 0.4 s | 22.8 s | 0.6 s | 23.9 s |
| The busiest key | 5 | 1,465,055 | 2.3 s | 7.5 s | 3.9 s | 9.5 s |
| A service's prefix | 5,000 | 15,436 | 0.3 s | 0.9 s | 0.4 s | 1.9 s |
| 1,000 data keys | 500 | 1,125,262 | 3.6 s | 9.4 s | 5.2 s | 13.6 s |
| All config keys | 20 | 876,817 | 0.9 s | 5.4 s | 0.6 s | 6.1 s |
| All data keys | 1 | 6,883,431 | 2.8 s | 4.1 s | 2.4 s | 4.4 s |
| Peak resident memory | | | 119 MiB | 233 MiB | 124 MiB | 230 MiB |

"Cold" empties only the guest's page cache, once, before the first row.

Segments win because history is written once, in order, and dies from the old end: an LSM's merging
buys nothing there, and its compaction has to find each dead entry in the key index. (It was done
with tombstones and a major compaction. A compaction filter would have been cheaper, and would still
rewrite the index.) The large ratios for shared keys come from the cache of decoded records, which
could be put in front of an LSM too; the fair figure for unshared reads is about three times.

The LSM's one advantage is real: a quiet key costs one seek whatever the length, where segments pay
a probe each. At one hour that is a tie, and at ten hours the LSM would win that row. A probe is
about 5 µs, so it is still only milliseconds for a client.

## How it grows

The same benchmark at 1 and 10 times the history:

| | 3.24 million revisions | 32.4 million |
|---|---|---|
| On disk | 525 MB | 5,907 MB (182 B a revision) |
| Opening | 0.3 ms | 3.0 ms |
| Peak resident while resuming | 104 MiB | 112 MiB |
| Resuming a quiet key | 0.03 ms | 0.51 ms |
| Resuming a service's prefix | 0.012 ms | 0.16 ms |
| Each event of 1,000 data keys | 2.2 µs | 2.1 µs |
| Each event of all data keys | 0.35 µs | 0.26 µs |

## Choices inside a segment

These were reasoned, not measured against each other.

- **Revision order, not key order.** Key order would make a narrow range one contiguous read, and
  store each key once. But a wide range would have to read and sort a whole segment for each page.
  Revision order with an index costs one `pread` an event, and is never worse than that.
- **A checksum for each record, not each block.** Delivering one 140-byte event would otherwise read
  and hash 4 KiB or more. It costs 4 bytes a record. For the same reason there is no compression.
- **Previous values by pointer.** A change points at the item that it replaced, and the first change
  of each key carries a copy. Storing both values every time would take about 280 B a revision.
  Pointing into older segments would be smaller still, and compaction could no longer just unlink.
- **No manifest.** The file's name has its revisions, time and serial, so start-up is a listing and
  a rename is the only commit point.

## The tail

A lock around the newest changes would be held by front-end and background threads that run at low
priority on busy cores, and the apply thread would wait whenever one was preempted. So readers get
immutable views, and the writer fills write-once slots. Appending costs about 0.1 µs a change. A
quiet prefix from 100,000 revisions back takes 1 to 2 µs, since the background sorts the tail into a
few indexed runs.

The background's cost, about 2 µs a change, was more than expected. A profile showed cache misses in
comparing keys that live in separate records, so the sort now works on copies that lie side by side.

# History: key-indexed segments, not an LSM

> Area: watches. Status: current. Result: History is immutable segments indexed by key, so compaction is an unlink.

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

## Under a server

All on a 32-core machine that other work kept at a load of 50 to 400, single runs. Sizes and memory
can be trusted. Times are upper bounds, and tail latencies mostly measure the neighbours.

**Catch-up.** Five nodes' worth of 32 million revisions did not fit the free disk, so one node of
three cores took a fifth of the fleet and of the resuming clients:
`tidewater drill catch-up --nodes 1 --instances 8000 --data-keys 2000000 --put-rate 3000 --history N`.

| History | Events, all checked | All caught up | Put p99 | Peak resident |
|---|---|---|---|---|
| 10.8 million, on disk | 728,536 | 2.3 s | 65 ms | 3,414 MiB |
| 32.4 million, on tmpfs | 2,169,767 | 7.8 s | 346 ms | 2,881 MiB |

Both miss the 25 ms for puts. In shorter runs with as many events it was 13 to 147 ms, and always
worst in the second in which the 1,000 clients connect. In one of them the server's own histogram
showed no put above 32 ms while the drill's p99 for that second was 70 ms, so part of the delay is
before the handler or in the drill. I did not find which.

Sampling that histogram exposed another fault: `/metrics` itself hung for 4.5 to 5.7 s. It is a short
job on the reader threads, and so was every catch-up's first page. Making first pages small left 1.3
to 3 s. Giving them a queue of their own left 0.1 s.

A profile had half of the readers' time in the cache of decoded records. Admitting records only for
a range that was read twice made unshared prefixes about a fifth faster in isolation, and changed
nothing under the server (3.7 s of CPU against about 3.8 s for 2 million events). It was dropped.

**Start-up**, from the process starting to its first linearizable read, on three cores:

| Live keys | History | Warm cache | Resident |
|---|---|---|---|
| 2 million, mostly 100 B by then | 20.9 million revisions, 7.1 GiB | 1.7 s | 1,049 MiB |
| The same | 32.5 million revisions, 9.4 GiB | 1.5 s | 825 MiB |
| 2 million of 1 KiB, three nodes at once | 2.1 GiB | 1.8 s; cold 4.8 s on one shared disk | 2,656 MiB |
| 10 million of 1 KiB, on tmpfs | 0.9 GiB | 9.5 and 11.4 s | 12,640 MiB |

**A wiped node**, one of three, with 2 GB and 3,000 puts a second on the other two, served after
9.4 s and had all 2.1 GiB of history after 23.7 s. The put p99 for each second was 6 to 72 ms before
and 9 to 84 ms meanwhile.

**Checkpoints.** One node with 2 GB and `--snapshot-count 30000` wrote eight in a minute, one of them
taking 6 s. The put p99 for each second had a median of 6.5 ms and a maximum of 10.6 ms in seconds
with a checkpoint, and 5.1 and 16.8 ms in the others.

**Two 30-minute soaks** ran five nodes, 2,000 instances and 3,000 puts a second with
`--auto-compaction-retention=2m`. Memory and disk were flat: no node passed 396 MiB, each ended near
280 MiB, and the five folders settled at 1.7 GB. **Both runs failed the drill's checks**: 673 and
10,694 sessions were lost, some final views were short, and in the second 27,223 puts went
unacknowledged. The generator itself was frozen for up to 3.6 s and 8.2 s by other work, against a
TTL of 8 s, which is the likely cause and is not proof. They say nothing about latency.

**A third soak**, at `10ef4bc`, ran at a raised priority, so that the generator was never more than
2 ms late at p99. It passed all 15 checks. The median of each second's put p99 was 10.9, 6.8, 6.2, 6.5,
7.7 and 5.5 ms in its six five-minute parts, and followed the machine's other load.

## At full size

Five nodes of three cores and 40,000 instances, on a machine of their own with one virtual disk.
Single runs. "Withheld" is CPU time that the host kept back; over 20 s is noisy.

**The puts' delay in `catch-up` was the drill's.** Timing each put showed all of it in the first
quarter second, falling in a straight line, which is one queue draining. The 5,000 resuming clients
ran on the same runtime as the puts, which waited behind their `connect` calls. With threads of their
own (`7ec86ca`), put p99 went from 165 to 10.8 ms at 3 million revisions; the first of those runs had
two cores a node. My guess had been that the reader threads kept cores from the shards. Nothing in the
server's path changed.

That made the drill too easy in another way: compaction came after a fixed 250 ms, by when most
clients had not connected, so a third were turned away. It now waits for nine in ten (`ed36d3e`).

| `catch-up`, 32.4 million revisions | Commit | Events | Told "compacted" | All caught up | Put p99 | Resident | Withheld |
|---|---|---|---|---|---|---|---|
| Compaction after 250 ms | `d8203a0` | 6,102,351 | 1,781 | 4.4 s | 16.0 ms | 3,170 MiB | 21 s |
| Compaction under nine in ten | `3e7bbe0` | 10,982,354 | 6 | 9.4 s | 26.4 ms | 3,130 MiB | 54 s |
| The same with `--cold-cache` | `3e7bbe0` | 4,700,954 | 2,192 | 54 s | 32.8 ms | 3,131 MiB | 65 s |

All passed every check. One node with its fifth of the clients and 24 million revisions, on a quiet
host, delivered 1,573,088 events in 3.2 s with a put p99 of 8.6 ms. Its readers spent 2.6 µs on an event,
about half in `pread` and a fifth in the cache of records, and nothing stood out.

Cold, a narrow range costs a disk read for each event, and a node has three under way at a time. That
is what keeps the log's syncs quick, and it misses the 10 s by far. Reading ahead was not built: five
nodes would still want millions of random reads from one disk.

**A wiped node** (`rebuild`). At first the puts had a p99 of 2 s for as long as the snapshot took. The
drill sent a fifth of them to the wiped node, which knew its leader, and waited out the hint in each
refusal. It now heeds the health check, as a load balancer would. A client that does neither that nor
move on at once still sees that delay.

| History | Commit | Serves | 1,000 clients resumed on it | Put p99: alone; meanwhile | Withheld |
|---|---|---|---|---|---|
| 3 million revisions, 2.8 GB | `d8203a0` | 7.5 s | 25 s later | 22; 1,114 ms | 8 s |
| 10.8 million, 4.3 GB | `3e7bbe0` | 11.0 s | 95 s later | 38; 29 ms | 120 s |

**`blackout --cold-cache`.** The five read 12 GB from one disk, which sets the time.

| History | Commit | Serving | All ready | Withheld |
|---|---|---|---|---|
| The load's own, 2.2 GB | `d8203a0` | 5.5 s | 30.3 s | 130 s |
| The same, on another machine | `63ba079`'s change on `d8203a0` | 4.3 s | 30.0 s | 0 s |
| 32.4 million revisions, 8.3 GB | `4f92aed` | 4.1 s | 30.1 s | 181 s |

**Growth**, at `4f92aed` with at most 1 s withheld: one node, `blackout --cold-cache --nodes 1
--instances 8000 --put-rate 3000 --warm-up 15 --ramp 10`. History includes the load.

| `--data-keys` | `--history` | Loaded | Serving | Resident | Checkpoints | History |
|---|---|---|---|---|---|---|
| 2,000,000 | 3,240,000 | 1.2 s | 1.8 s | 3,455 MiB | 2,036 MiB | 2,703 MiB |
| 2,000,000 | 32,400,000 | 1.0 s | 1.8 s | 3,452 MiB | 2,040 MiB | 8,090 MiB |
| 10,000,000 | 3,240,000 | 5.1 s | 16.0 s | 13,750 MiB | 10,274 MiB | 10,888 MiB |

The last run **failed one check**: the outage outlasted the 50,000 puts that the drill will hold, so 1,312
were never sent. Ten of its seconds were replay of the load; see [checkpoints](checkpoints.md).

History alone, in a memory file system, with `history_bench --rate 600000`:

| | 10.8 million revisions | 108 million |
|---|---|---|
| Size | 1,877 MB | 20,298 MB |
| Opening | 0.6 ms | 3.3 ms |
| Peak resident while resuming | 128 MiB | 150 MiB |
| Resuming a quiet key | 0.11 ms | 2.7 ms |
| Resuming a service's prefix | 0.06 ms | 0.79 ms |
| Each event of 1,000 data keys | 2.1 µs | 2.3 µs |

A quiet key costs 24 times as much for 10 times the length, probably because the indexes have outgrown
their cache. Ten times `catch-up`'s history, 324 million revisions, has not been run.

## Where the memory goes

A heap profile of one node with 8,000 instances and 200,000 keys, with the keys scaled up:

| Part | MiB |
|---|---|
| 2,000,000 records of about 1,120 bytes, in the allocator's 1,280-byte class | 2,440 |
| h2: each connection's read and write buffers | 217 |
| h2: queues and tables of streams, which stay at the size of the start-up's 20 lists | 200 |
| The tree's leaves | 80 |
| Tasks and watches | 95 |
| Log entries kept by consensus | 34 |

The rest is history's tail, freed pages not yet returned, and the unused parts of huge pages. So a voter
that is down costs each of the others its share of the connections, about 100 KiB each.

| One node, a blip of 10,000 instances, 200,000 keys | Resident | Ready p99 |
|---|---|---|
| As it was | 1,372 MiB | 31 ms |
| `cache_oblivious:false`, which was kept | 1,299 MiB | 26 ms |
| And returning freed pages after 1 s | 1,282 MiB | 44 ms |
| And no huge pages | 1,132 MiB | 73 ms |

With that and with leaves that shrink when they split, the full blip went from 3,632 to 3,541 MiB. The
300 MiB of rounding would need an allocator of our own, and h2's buffers cannot be set from outside.

# Write credit

> Area: overload. Status: current. Result: One credit, returned at apply, replaces six limits on writes.

## The problem

Six devices limited writes: round resizing, extra rounds, a split by size, a pause after scans, two backlogs at
the node, and a price that a voter asked of the others. [admission.md](admission.md) tells how each came. A write
could wait in three queues. And by reading, none worked through replicas, which is the recommended layout: a plea
went to voters only, and each node had a window of 2 MiB, so a hundred could put 200 MiB ahead of a renewal.

## What ships

One fair queue on each shard, and one credit for each node (`flow::credit`). The leader counts the nodes from the
load reports that it already gets, takes the least rate that a healthy voter's sealing asks for, and sends both
with appends and feeds. The fields are optional, so format 1 ignores them. Under a leader or source of format 1 a
node divides by the number of voters and heeds only its own sealing, and pleas go unheard.

| Choice | Instead of | Why |
|---|---|---|
| Equal shares | Shares by demand | The bound holds at the first instant of a flood, with no report to wait for. The price: one busy replica of 100 has a window of 156 KiB |
| One credit for a node, under a lock | A fixed part for each shard | Sixteen shards would each let a scan of the store through at once |
| A reserve for connections with little queued | A reserve for small writes | It also helps a bystander whose writes are the size of the flood's, which the extra rounds were for |
| A line of waiting shards | First to ask | The shard that repays is awake, and would take the credit back every time |
| Only outsize writes rest after a scan | The whole window rests | A busy service would have waited out each rest |

The formula for the sealing rate is the old price, inverted. It was not the fault.

## The window took six tries

The unit tests' model floods five nodes through a log of 8 MiB/s. Whole shares would queue for 1,250 ms.

| Rule | Longest queue in the second half of the run |
|---|---|
| The baseline is the quickest trip seen | 1,071 ms. A node whose first write came in the flood took the flood for normal |
| It starts at zero, and is raised only at the least window | Under 900 ms, but 990 to 1,320 with a constant halved or doubled |
| And by steps, with deeper cuts | 833 ms |
| And only rounds from the window are timed | 888 ms |
| Add and halve, rather than multiply and halve | 912 ms |
| And the least window is a 64th of the share, not an eighth; kept | 786 ms, with a mean of 501 |

I guessed three times at which sample misled it before I printed the trips. The cause is the latecomer problem of
every delay-based control: a node at its least window sees the others' queue, and takes it for a slow disk. A
smaller least window makes that rarer. It is not gone, and the queue is above the 200 ms aimed for. The share bounds
it whatever the window does. I had begun with a limit of 900 ms for that test; it now asks for a mean under 60% of
the queue of whole shares, at half and double each of the five constants of `credit::Tuning`.

## On real processes

`TestOverloadBringsOnlyDelayAndRefusals`, one run of a debug build on a busy machine: the bystanders' 224 writes had
a p99 of 0.85 s and a longest stall of 0.38 s, with syncs of 200 ms.

The `overload` drill with 8,000 instances and a flood of 12 s, on five nodes of 3 cores, without LTO. Three runs of
each, alternately, before and after this change alone. All passed their 16 checks. The first run before had 1.1%
steal and a peak of only 213,000, and is given in brackets.

| | Before (`c327b3f`) | After |
|---|---|---|
| Peak puts a second | 329,000, 325,000 (213,000) | 321,000, 341,000, 364,000 |
| Useful, of the peak | 92.5%, 86.7% (99.8%) | 88.0%, 87.8%, 85.5% |
| Useful puts a second | 304,000, 282,000 (213,000) | 282,000, 299,000, 311,000 |
| Normal latency after the flood | 0.7, 1.3 s (1.0) | 1.0, 0.6, 0.6 s |
| Renewal p99 | 367, 352 ms (434) | 502, 481, 465 ms |
| Useful in the surge, of the peak | 86%, 94% (99%) | 73%, 82%, 75% |

So the target of 90% is missed. The flood's throughput is the same, and renewals and the surge are worse. Every
node's three cores were full at the peak. The old lane had let each shard have four rounds of 256 writes out, since a
renewal waits behind their answers, so that limit came back. Three pairs with 4,000 instances and a flood of 6 s:

| | Without | With |
|---|---|---|
| Useful, of the peak | 93.1%, 88.0% | 90.8%, 94.8% (81.4%) |
| Renewal p99 | 426, 379 ms | 326, 367 ms (561) |
| Useful in the surge | 94%, 72% | 98%, 106% (72%) |

One run without it passed the benchmark's limit of 55 s, and the host withheld CPU in the bracketed one. The gain is
likely, but so few runs do not prove it.

## Why other clients' puts take seconds in `overload`

By arithmetic, not by a trace. The drill's background puts use one connection to each node, at 600 a second. Each of the 1,000
flooders offers three thousandths of the peak, which is 435 to 555 a second. So the background asks for as much as a flooder, and is
delayed as one. When the flood ends, up to 256,000 puts are outstanding, which take 1.8 s to serve at 145,000 a second. With 2,000
instances, nodes of 2 cores and a flood of 8 s, one run served 95.6% of a peak of 186,000 and was normal again after 1.5 s. Nothing was changed.

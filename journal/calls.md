# What a call allocates

> Area: serving. Status: current. Result: Traces and cuts the 460 to 570 allocations of an instance's start.

## The problem

With [framing of our own](http2.md), an instance still made 460 to 570 allocations in a burst, where a toy server makes 13.
Page faults had once been a quarter of a new node's burst.

## Where a shard's time goes

The [benchmark of one shard](../docs/internals/testing.md#smaller-benchmarks), without LTO, on a machine with several times more work than cores.
One profile of each, before the changes below.

| Share of a shard | Burst | Blip |
|---|---|---|
| Writes to sockets, in the kernel | 29% | 33% |
| Reads | 4% | 1% |
| Waits, and other kernel work such as switching threads | 10% | 19% |
| Page faults | 0.8% | 0.4% |
| The allocator, with the standard collections | 7% | 7% |
| tokio | 6% | 6% |
| The front end, calls and handlers | 11% | 9% |
| The tree and the kept lists | 6% | 2% |

No function of ours has 2%. An instance's system calls are its writes, about 40 reads, five waits on a full shard, and five more.

## The changes

One allocation in 101 had its stack recorded, and the commonest went first. Each row adds to the one above. All the builds of
a column ran at once with one seed, on the same busy machine: the burst three times, and the blip twice. Times are ms of a shard.

| Build | Burst: allocations | Its time | Blip: allocations | Its time |
|---|---|---|---|---|
| Before | 465 | 1.57, 1.51, 1.56 | 562 | 3.88, 3.99 |
| Short requests lie side by side in a block of 2 KiB | 370 | 1.53, 1.52, 1.48 | 462 | 3.99, 4.37 |
| A short reply's header is inline, and its body goes straight into the write | 322 | 1.55, 1.59, 1.56 | 405 | 3.99, 4.43 |
| The reads of a round share one cell for its answer | 299 | 1.59, 1.61, 1.52 | 370 | 3.79, 3.77 |
| A connection gives back the room of its first calls, and a slice of the change feed takes its room at once | 303 | 1.59, 1.57, 1.37 | 361 | 2.92, 3.58 |

**A third of the allocations went, and no gain in time is shown.** The last row's blips were cheaper, but made fewer writes (71 and 96 against
84 and 101), which follow how much CPU a run gets. That row's two changes were not separated. Its first saves about 5 KB for a connection,
by count, and costs a client whose calls come in flocks an allocation for each call.

## What is left

A get allocates its future and its reply's body, and a waker if its connection has none to spare. A write adds a channel for its answer.
A header block that differs from the last takes five in h2's decoder, so a client that sends deadlines pays those on every call.
The rest is for each connection, round or watched range.

| Not built | Why |
|---|---|
| Pools of futures and wakers | 55 allocations. Three times as many gained nothing that could be measured |
| Header blocks in the shared block | HPACK's table would keep a block alive for each of its entries |

## Page faults

An instance causes about one, and ten without huge pages. They were 0.4 to 3.9% of a shard in seven profiles, three of them from runs that did
not finish. The quarter was not seen again. It may need memory that a virtual machine has never touched, which these runs did not arrange.
Touching pages beforehand is still [not built](starting.md#memory).

# Calls that were slower than etcd's

## Single writes

Seventeen rows lost with ten times the keys or history. Five shapes shared a disk, and one's writes were timed while another filled its store.
The same server was run under both benchmarks, once each, on one quiet machine. A put through gRPC, in ms, with etcd's in brackets:

| Benchmark | Usual | Keys × 10 | History × 10 | Plain writes that lose | Takes |
|---|---|---|---|---|---|
| Shapes write at any time | 0.86 (1.3) | 2.7 (1.0) | 0.92 (3.7) | 2 | 135 s |
| **One shape writes at a time** | 0.71 (1.0) | 0.85 (1.0) | 0.70 (0.89) | 0 | 284 s |

So sharing struck either server. That explains two rows here, not seventeen: the first run also had a busy host, and merges that stalled
upkeep (mended in `fe7cbde`). Those two were not separated.

## Listing everything

Counted around the call, through gRPC, on a busy machine. Medians of two to seven calls.

| Shape | Node's CPU, ms | Its page faults | Client's CPU, ms | Its page faults |
|---|---|---|---|---|
| Usual | 11 | 0 | 13 | 7 |
| Keys × 10 | 113 | 196 | 197 | 15,300 |
| Values × 10 | 39 | 0 | 99 | 6,500 |

The node's work follows the data. Go's client gathers a reply into one buffer, which at the larger sizes is fresh memory. Nothing was changed.

## A new connection for each call

Ending a JSON stream closes its HTTP/1 connection, so the next call needs admission. A closed connection kept its place in the window until it
counted as quiet, 100 ms later. Now it gives the place up at once. With 300 callers, in one run of each on a busy machine, a new watch's first event
went from 140 to 50 ms, and Resign from 284 to 155. Resign still waits, since the other callers' live connections fill the window.

# What a call allocates

## The problem

With [framing of our own](http2.md), an instance still made 460 to 570 allocations in a burst, where a toy server makes 13.
Page faults had once been a quarter of a new node's burst.

## Where a shard's time goes

The [benchmark of one shard](../docs/drill.md#one-shard), without LTO, on a machine with several times more work than cores.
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

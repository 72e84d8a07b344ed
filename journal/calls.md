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

One allocation in 101 had its stack recorded. The counts are what that sample laid at each change's door in a burst.

| Change | Allocations of an instance |
|---|---|
| Short requests lie side by side in a block of 2 KiB. Each had a buffer, and a counter as soon as a field was cut from it | 96 fewer |
| A short reply's header is inline, and its body goes straight into the write | About 50 fewer |
| The reads of a round share one cell for its answer | About 25 fewer |
| A connection gives back the room of its first twenty calls: about 5 KB, by count | A few more, for a client whose calls come in flocks |
| A slice of the change feed takes its room at once | Of 6, and 30 in a blip, one for each slice is left |

With the first four, side by side in one pair, a burst went from **465 allocations to 306, and from 1.55 ms to 1.50.** That gain in
time is within the noise. No change was timed by itself: on that machine the runs for it did not finish, with any build.

## What is left

A get allocates its future and its reply's body, and a waker if its connection has none to spare. A write adds a channel for its answer.
A header block that differs from the last takes five in h2's decoder, so a client that sends deadlines pays those on every call.
The rest is for each connection, round or watched range.

| Not built | Why |
|---|---|
| Pools of futures and wakers | 55 allocations. Three times as many were worth 3% at most |
| Header blocks in the shared block | HPACK's table would keep a block alive for each of its entries |

## Page faults

An instance causes about one, and ten without huge pages. They were 0.4 to 3.9% of a shard in seven profiles, three of them from runs that did
not finish. The quarter was not seen again. It may need memory that a virtual machine has never touched, which these runs did not arrange.
Touching pages beforehand is still [not built](starting.md#memory).

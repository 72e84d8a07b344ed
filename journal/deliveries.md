# What an instance costs a shard: deliveries and lists

> Area: watches. Status: current. Result: Brings an instance's 4.5 ms on a shard closer to the floor of 2.2.

## The problem

An instance of a blip cost a shard 4.5 ms, against a counted floor of 2.2 and a toy server's 2.6 to 3.5. The drill's
noise hides steps of a few percent, so the [benchmark of one shard](../docs/internals/testing.md#smaller-benchmarks) came first. It gave
99 writes, 160 KB, 325 events and 750 allocations for an instance, close to what had been counted.

## Each step by itself

A 32-vCPU virtual machine with nothing else on it, and builds without link-time optimization. All the builds of a column
ran at once with one seed, three times. That kept over 20 vCPUs busy, so **trust the ratios, not the times.** Each row adds
to the one above. Figures are ms of a shard for each instance: median and range.

| Build | Blip | Its writes; allocations | Burst | Burst, topics read in one transaction | 12 shards, 4,000 clients in all |
|---|---|---|---|---|---|
| `db72562`, with h2 | 5.19 (5.14–5.29) | 88; 742 | 1.98 (1.98–2.20) | | |
| Own framing, and calls in their connection's task | 4.71 (4.70–4.81) | 91; 704 | 1.67 (1.66–1.71) | 1.21 (1.18–1.23) | |
| Events encoded once | 4.69 (4.67–4.78) | 92; 709 | 1.69 (1.53–1.75) | 1.19 (1.17–1.20) | 5.39 (5.36–5.45) |
| Lists kept by the node, and used by transactions | 4.67 (4.66–4.90) | 92; 709 | 1.67 (1.67–1.78) | **1.03** (1.02–1.06) | 5.35 (5.32–5.37) |
| Creation without copies; the header encoded once | 4.76 (4.74–4.96) | 93; 1,080 | 1.67 (1.67–1.76) | | |
| **The shard fills and writes, in one buffer. This ships** | **4.34** (4.34–4.49) | 97; 571 | 1.67 (1.63–1.71) | 1.07 (1.01–1.12) | |
| Slack on the delivery timer | 4.29 (4.29–4.40) | 96; 572 | | | 4.71 (4.70–4.76) |
| The node matches each change | 4.33 (4.32–4.42) | 97; 568 | 1.63 (1.57–1.74) | | 4.57 (4.56–4.60) |

- **Filling in place is the gain:** 8% of a blip, and 12% with 12 shards, the slack included. It is understated. A shard with
  time to spare holds events less, so it made 6% more writes, and delivery p99 fell from 320–440 ms to 280–370.
- **Encoding once gained nothing that could be measured.** I had expected 5%. A watch is owed 1.4 events at a time, which cost
  little beside finding the watch. It stays for late connections, whose events are one copy however many there are. That
  case was not timed.
- **Shared lists gain only in transactions,** 13%. There over 1,024 keys had also meant a worker.
- The row for creation lost 2%, because it gave up a first buffer of 2 KiB that the next row makes needless. The two were
  not separated.
- **None of this helps a stock burst,** whose cost is its 39 writes and its calls.

## Tried, and taken back

Both are in the history, each followed by its revert.

| Commit | Result |
|---|---|
| "Match each change once for the node" | Nothing with one shard, and 3% with twelve. There ready p99 was 65, 211 and 308 ms against 48, 91 and 107. A round has about 14 changes and wakes all shards at once, so they probably queue for the lock. Matching was about 1% of a shard's profile. A thread of its own would add a wake-up to every lock's hand-over, and was not built. |
| "Let a held delivery wait a little for a pass that comes anyway" | 1 to 2%, for up to 10 ms more on each event. |

## Other shapes

20,000 instances over 15 s, `db72562` beside what ships, with all shapes running at once. Two runs. In a third the host
withheld 2 cores, and eight of the 14 nodes, of both builds, had a ready p99 of 16 to 36 s. Its ratios were 0.52 to 1.06.

| Shape | Before | After | Ratio |
|---|---|---|---|
| Plain | 3.58; 3.30 | 2.98; 3.10 | 0.83; 0.94 |
| Three waves | 2.60; 2.74 | 2.07; 2.29 | 0.80; 0.84 |
| Deep keys with 100 B more | 3.74; 3.81 | 3.11; 3.23 | 0.83; 0.85 |
| Values of 2,000 B | 4.04; 4.04 | 3.34; 3.48 | 0.83; 0.86 |
| Uneven services | 3.57; 3.58 | 2.97; 3.07 | 0.83; 0.86 |
| A stream for each watch | 3.62; 3.69 | 2.88; 2.92 | 0.80; 0.79 |
| Mutual TLS | 4.14; 4.27 | 3.67; 3.80 | 0.89; 0.89 |

TLS is the dearest, and nothing here addresses it. Values of 8 KiB or more each took a write of their own, and now
share one up to 64 KiB: 64 writes became 52 with values of 9,000 B, in one run on a busy machine.

## Late and resumed watches

Found by reading, after [two voters were cut off](two-cut-off.md), and not timed.

- A shard kept 16 MiB of changes, less than half of a blip's. A connection that was later than that read history for each
  watch, at worst on a worker and with a write for each. It keeps up to 64 MiB.
- A watch that resumed on a quiet key read history from its last event, minutes back. The live key now says that it has not
  changed. For a range, the first such read tells the group how far back it is complete.

## What is left

The blip is at 0.84 of what it was. On the scale of the 4.5 ms that is 3.8, or **1.7 times the counted floor.** Half of it is the
kernel, for about 97 writes and the wake-ups between them. In the other half no function but `memmove` has much over 1%, and most
of the top ones first touch a connection's memory. The watch crate is 3% of a burst, and the allocator 2%. What remains to
be had is in fewer writes: a longer hold, or a client that starts in three round trips.

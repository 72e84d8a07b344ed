# A line before an idle shard

> Area: overload. Status: superseded. Result: An idle shard with a line before it opens places quickly. [One window](one-window.md) has replaced it.

## The problem

The window takes 0.64 s to grow by a factor of e, and each start keeps its place for at least 100 ms. So after an election, half of the tail was
the line for greetings, in front of shards with nothing to do.

New connections also waited up to 0.9 s in the drill's `catch-up`. The compaction was innocent. With 1,000 clients resuming on one node, 772 stood in
line for 157 places, while the busiest shard was 32% busy.

## The options

In the storm model, with an election of 300 ms in a blip. The narrow link's bound is a renewal p99 of 1.3 s.

| Option | Ready p99 | A burst on a narrow link |
|---|---|---|
| As before | 329 ms | 0.66 s |
| An idle shard with a line lends 32 places a tick | 272 ms, about the election itself | 1.7 s |
| It lends 2, and half as many more each tick | 305 ms | 2.2 s |
| 32 a tick, once 8 starts have finished with no queue | 272 ms | 3.0 s |
| **Once 32 have, and the mean delay is low too** | 272 ms | 0.69 s |

A shard behind a full link is idle too, and its queue drains now and then, which is why idleness alone is not enough. The middle rows also had
[too wide a limit on jitter](longer-paths.md), which by itself gave 2.0 s.

## Real runs

On four cores of a busy machine.

| Case | Before | After |
|---|---|---|
| The slowest new connection while 1,000 resume on one node, alternate runs | 443; 364 ms | 241; 228 ms |
| 400 Go clients: ready p99 with no fault; with the leader killed. After includes the quicker failover | 57; 279 ms | 122; 175 ms |
| A power cut with 1,000 Go clients: ready p99 with all five back; with one dark | | 0.45; 0.66 s |

What remains in the first row is the wait for 32 starts to finish. The machine's noise is as large as the killed leader's cost: a fleet of 1,000 was short of cores, and
had a p99 of 0.65 s with the fault and 1.2 s without.

## Starts beside crashing clients are not a matter of admission

With 1,000 crashes a second and a TTL of 60 s, starts took 9 s. Each dead instance stays listed for its TTL, so every list grows. With 40 services, a start's eight lists
were 118 kB in the first 5 s and 1.1 MB after 20 s, which is over 1 GB a second.

| One node on one core, the clients on three | Ready p99 at first | After 20 s |
|---|---|---|
| 500 a second, before; after | 30; 15 ms | 56; 44 ms |
| 1,000 a second, before | 36 ms | 5.3 s |
| The same after, twice, beside builds | 29; 116 ms | 8.7; 12.4 s |
| Alternately on a busier host: before | 1.4; 0.7 s | 31; 21 s |
| And after | 0.4; 0.1 s | 25; 15 s |

The node's core and the clients' three were nearly full. The window had grown to 1,410, so it held nobody back. Half of the shard's time was in the kernel,
and no function of the node's took over 7%. So this is the cost of the bytes, about 1 ms for each start, and nothing was changed for it. More cores or a shorter TTL avoid it.

A later run of 25,000 starts in 25 s corrects that in two ways. Its p99 reached 18.6 s.

- **The load driver was the first limit.** It used 114 core-seconds, which is 38 s of its three cores. No server could have kept it on schedule, so a fair test needs at least six cores for clients.
- **The bytes are not most of the node's cost.** It used 35 core-seconds, and [bare writes](lists.md#the-floor-and-the-release-beside-it) of those 16 GB take 3 to 7. So there is room,
  but it is spread out: the kernel took 53%, and the largest function, `Block::matches`, 7%. Nothing has been changed for it.

Lists go on growing until the TTL has passed, to about 3 MB a start. Bare writes of that would take 0.6 to 1.3 cores, and 24 Gbit/s.

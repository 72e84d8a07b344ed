# A shard's cost, and the Go fleet's tail

> Area: serving. Status: current. Result: Profiles the shards, which took 6.6 of a blip's 9.9 cores.

## The problem

Shards took 6.6 of a blip's 9.9 cores, and 3.0 of `steady`'s 5.2. With etcd's Go client, the ready p99 was 8 to 30 times the median.
The targets were a blip of 20 ms on 6 cores, half the CPU for `steady`, and 60 ms for the Go fleet. **None was met.**

## Where the time goes

One shard with its share of the fleet, on a busy machine without LTO. One profile each.

| Share of the shard | Blip | `steady` | Go clients, mutual TLS, on a full core |
|---|---|---|---|
| Socket writes, in the kernel | 41 to 51% | 60% | 41% |
| Of which waking the receiver, which loopback charges to the sender | 18% | 21% | |
| The largest single function outside the kernel | 1.5% | 1.8% | 2.3%, X25519 |

I had taken `steady` for renewals. But its 20 config puts a second go to popular keys, so it sends 105,000 events a second beside 15,000 renewals, nearly each in a write
of its own. At 16 µs a write, that is a floor of 1.9 cores, and the other threads take 2.2. A blip's 97 writes for each instance are 2.3 cores, beside 3.3 for the other threads.
So only later events, or fewer rounds of consensus, could meet either target.

Go's bandwidth pings were already put off, and no session tickets are sent. Nothing in TLS was changed.

## The changes

The drill with 40,000 instances and 50,000 data keys, on a quiet machine of 32 cores, without LTO. **One run each,** and a blip's p99 varies by about 5 ms.
The switches are in [a patch](patches/delivery-pacing-switches.patch).

| Workload | Build | Cores | Shards' cores; runs a second | Ready p50; p99, ms | Delivery p99, ms | Renewal p99, ms |
|---|---|---|---|---|---|---|
| `steady` | `8699721` | 5.19 | 3.00; 23,000 | | 60 | 35 |
| | Prefetching and the alarm | 5.15 | 2.96; 24,000 | | 58 | 37 |
| | And muting | 4.91 | 2.72; 15,000 | | 56 | 38 |
| `blip` | `8699721` | 9.89 | 6.61; 43,000 | 18.9; 33.5 | 189 | 21 |
| | All three, under `perf` | 9.59 | 6.30; 44,000 | 19.3; 35.8 | 190 | 36 |
| | All three, and fewer timer wake-ups | 9.43 | 6.13; 46,000 | 18.0; 31.1 | 186 | 36 |
| | All three, and pacing | 9.98 | 6.62; 46,000 | 18.2; 28.9 | 211 | 36 |

| Change | What it does | Verdict |
|---|---|---|
| Muting | [An expected renewal does not wake the shard](../docs/internals/architecture.md#http2) | Ships: 8% of the shards in `steady`. In a blip it saved no wake-ups, and kept renewals from the early rounds that starts cause. So it now stops while clients start, which was checked only on one shard |
| Prefetching | The deliveries of a pass fetch their connections' memory side by side | Ships: 6% and 2% of a shard's blip in two pairs side by side, and probably the 5 to 7% above. Nothing sure in `steady` |
| The descriptor table | It is grown at the start | Ships. In a small program with two threads, each doubling from 256 to 8,192 took 24 to 32 ms. A node met those as its first fleet arrived. The gain in a power cut was not measured |
| The alarm | A `timerfd` in place of short time-outs on `epoll_wait` | Dropped. Waiting was 3.6% of a shard without it and 4.6% with it |
| Fewer timer wake-ups | 8 in a hold, not 40 | Dropped. Shards ran no less often, since each new event starts a pass anyway |
| Pacing | One delivery in a pass, and 0.4 ms of rest after 12 | Dropped. It took about 4 ms off the ready p99, but added 22 ms to events and 0.4 of a core |

| Not built | Because |
|---|---|
| A longer hold | It is the one large saving, and makes every event later |
| Sorting deliveries by the client's address | It would keep the drill's generators awake. A real fleet has a few instances on each host, and would gain nothing |

## What is left of the blip's p99

Five commits are 12.5 ms of the median of 19, and 20 watch creations in a row are 4. In the quietest seconds the p99 is 21 ms, and late in the ramp it is 35.
The drill's generators also run up to 110 to 140 ms late as they close the dead fleet's sockets. That is about 0.4% of all starts. The drill was not changed.

## The Go fleet's tail

It was mostly the generator. A `gofleet` worker plays 1,000 clients in one process. Its later garbage collections took 120 to 300 ms each, in the seconds that had the slow starts.
Workers now postpone collection until the ramp is over, and reserve their descriptors. **That corrects the measurement, and makes no node faster.**

`scripts/bench-fault.py none`, on the quiet machine, one run each. The second also has the server's changes above.

| | Ready p50; p99, ms | p99 for each 2 s | Put p99, from another process |
|---|---|---|---|
| Before | 27; 334 | 86, 41, 48, 133, 52, 70, 108, 626 | 10 ms |
| After | 30; 114 | 58, 32, 59, 65, 70, 72, 115, 181 | 11 ms |

The rest grows with the clients in a worker. One popular event reaches hundreds of them at once, and a start probably waits behind those.
To tell the worker from the node, two workers used one shard at the same time, each on a core of its own:

| Clients in the worker | Ready p50, ms | p99 for each 2 s |
|---|---|---|
| 700 | 10.3 | 19, 19, 20, 25, 28, 35, 53, 52 |
| 100 | 10.2 | 18, 12, 11, 11, 13, 12, 12, 12 |

That shard had less load than in the full run, so the node's own part there is not measured. By the drill's ratio of ready p99 to put p99, it is about 50 ms.

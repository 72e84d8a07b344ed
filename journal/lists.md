# Sharing encoded lists

> Area: watches. Status: current. Result: A node keeps encoded lists, and encodes only what has changed.

## The problem

In a burst, lists were a tenth of the shards' time: 93 ns to look at each record and 120 ns to copy
it. Those are memory latencies. The 100 records of a service lie on 100 different pages.

I had decided against sharing replies, because a service's list changes about twice as often as one
shard is asked for it. That was true, and the wrong test: a list that has changed by one key is still
99 parts the same.

## Options

| Option | Verdict |
|---|---|
| Keep a reply until its range changes | Hits only for the most popular services, and needs a signal of change that is never late. Not built. |
| Patch the reply from the watch group's changes | Ties reads to the hub, which may be behind the state, and serves only watched ranges. Not built. |
| Keep the records beside the reply, and compare pointers with the tree's leaves at each use | The answer depends only on the tree as it is now, so it cannot be stale. Built (`2c2a79b`). |

A kept record cannot be freed, so an equal pointer means the same version. Runs of equal pointers are
copied from the old reply in one piece. An unchanged list is handed to HTTP/2 without a copy.

## Numbers

A burst of 26,000 on five nodes of 2 cores, one run each. The second row also has that hour's
[matching and slices](fan-out.md).

| | Instances started a second | Lists' share of a shard |
|---|---|---|
| `1ae0ada` | 4,100 | 10.6% (in a burst of 40,000) |
| Kept lists | 4,700 | 6.5%, nearly half of it finding the range in the tree |

The price is up to 96 MiB a node, and as much again in replaced records at worst.

# A service of 5,000 that watches itself

## The problem

With values of 500 B, its list is 3 to 6 MB. The cache stopped at 2 MiB, after walking that far for every request, and a worker then gathered
the records afresh. Below that size, each change copied the whole list. On two cores shared with the load, starts took 25 s and others' puts 2.3 s.

## Options

| Option | Verdict |
|---|---|
| Raise the limits | Every request would copy megabytes under the state's lock. Not built. |
| Blocks that replies keep alive | A slow reader would hold every replaced block, and a proxy would be refused at its 17th list. Not built. |
| Blocks of up to 128 KiB, to which a reply has weak references | A change rebuilds one block. A reader that comes too late encodes that block's records, so memory counts as before. Built. |

The cache is now one index with a lock for each list, since a sixteenth of it could not hold such a list.

## Numbers

`drill blip --instances 5000 --services 1 --value-size 500`, without LTO, one run each. The new build also has [cheaper deliveries](shard-cost.md).

| Nodes | Build | Cores; the shards' | Ready p99 | Put p99 | Delivery p99 |
|---|---|---|---|---|---|
| Three of one core, on a quiet machine | Before | 2.46; 1.19 | 171 ms | 11 ms | 750 ms |
| | After | 2.38; 1.12 | 79 ms | 8 ms | 494 ms |
| One of one core, on a busy machine | Before, with the drill saturated at times | 0.85; 0.71 | 4,817 ms | 39 ms | 3,310 ms |
| | After | 0.77; 0.64 | 140 ms | 7 ms | 440 ms |

**The target of a third of the CPU was missed.** I had expected the list to be most of the cost, and it was under a fifth of a shard. Over half of what is left is the kernel,
sending 10 GB of lists and 13 million events. A shard also spends what it saves on holding events less.

At three times that rate of starts, on the one core, the old build lost 2,123 sessions in one run, and the new one none in another. In a repeat of the first, the drill spent a third of its
CPU on fresh pages, so whether the node or the drill lost them is not known.

## The floor, and the release beside it

A Python loop that only sends 2 GiB over loopback, to a reader on another core, cost its own core this much in two runs each:

| Writes | Core-seconds for each GB |
|---|---|
| 128 KiB, in turn to 400 connections; to one | 0.20, 0.20; 0.35, 0.42 |
| 8 KiB, in turn to 400 connections | 0.95, 0.73 |

So this workload's 17 GB in 30 s need 0.11 to 0.24 of a core even in large writes. One node of one core, with the drill on three more of a busy machine, one run each:

| Build | The node's cores | Ready p99 | Put p99 | The generator's timers at p99 |
|---|---|---|---|---|
| `d0e4c37` | 0.90 | 1.7 s | 21 ms | 13 ms late |
| With blocks, without LTO | 0.81 | 3.5 s | 37 ms | 188 ms late: it was saturated |

The latencies do not rank the builds, since the second run's generator was saturated. A third of the release's CPU is 0.30, which is above the floor but leaves little for anything else.
Not tried: holding a widely watched range's events longer, so that they leave in large writes. That would cost event latency.

## The square cannot be removed (cliff-7)

A restart of N instances makes at least N changes, and each of the N watches covers them all. P5 owes every watch every change, whole, and etcd's protocol has no way to refer to a value that another client got. So N² events must be sent, unless the clients ask for less. Merging them would be a new kind of watch, which etcd's clients would not use.

That says nothing of the sessions that one run lost. It was not repeated.

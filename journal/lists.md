# Sharing encoded lists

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

# Limits for tenants

> Area: overload. Status: current. Result: Users and prefixes have limits, and sessions have a reserve beyond the quota.

## The problem

One batch job could stop every instance from starting. Apply judged a lease grant and a session's key by the same quota
as bulk data, so once that was full both got `database space exceeded`. A flood also filled the history's budget, and the
leader compacted ahead of the retention without a word.

## The reserve

The options below were reasoned about, not built.

| Option | Outcome |
|---|---|
| Exempt leases and leased keys | Memory has no bound |
| Stop plain writes short of the quota | Data that fits in 0.1.0 would be refused after an upgrade |
| A reserve for any small leased key | A filler that gives its keys an expiry date takes it all |
| A reserve for leases of up to 10 minutes and 64 small keys | Chosen |

The last stops a filler with one lease, or with long ones, at the quota. One with many short leases cannot be told from a
fleet. It stops at the end of the reserve, and a limit on its leases stops it sooner.

A share of the reserve for each user was not built. The fleet may be one user, so any share that stops a job also stops a
fleet of the same size, which the whole reserve would have held. Only the operator knows which is which, and says so with a limit.

The reserve is a sixteenth, and the default quota gives up a seventeenth so that the sum fits in the same memory. With an
eighth, 6 GiB would no longer hold the fleet's 2,000,000 keys. It travels in each proposal, and is left out until every node
can read it, so old logs replay as they did.

## Where each limit is enforced

Bytes and leases are facts of the state, so apply decides, and they are exact. A rate could be exact too, by the lease
clock, but every refused write would then pass through the log, and a flood would cost the others as much as before. So
each node paces its own. Watches never reach the log at all.

A write over its rate waits on its own timer before it joins the shard's queue, so it holds no credit. Two things that it
would still have held were found by reading the call's path: a place among the starting clients, which it now gives up, and
an upload's grant of memory, which is why a large request is refused and not delayed. The refusal is the usual one, because
that is the only error after which etcd's Go client repeats a write. The price is that it cannot name the limit.

Keys have no owner. Giving them one would change the record, the index of a checkpoint and the cost of every put. A user's
bytes are therefore the keys that it may write, which the rules already say. A lease's owner is noted only under a limit,
and a watch gets a permit only under one, so both count from when the limit was set.

Use is counted again when a checkpoint is loaded. Saving it would spare that pass, but a wrong count would then last for ever.

## What it costs

Instructions to apply one overwrite of 256 bytes among 100,000 keys, by `crates/state/examples/limit_cost.rs` under callgrind:

| State | Instructions |
|---|---|
| Before, at d7a12e6 | 3,638 |
| No limit | 3,686 |
| 100 limits on bytes, and every put under one | 4,865 |

The search is over the bounds of all ranges, so it grows with the logarithm of their number. Counting 2,000,000 keys for new
limits took 0.24 to 0.57 s, and 0.11 to 0.14 s with the tree's prefetching walk (three alternating runs on a busy machine). Writes wait for that, and a start from a checkpoint makes the same pass.

The front end's part has not been counted: a node faults under valgrind 3.19, where rustix looks for the vDSO. With no limit
a write there reads the access rules once more, with no lock or allocation. With some it makes two searches, and takes a
bucket's lock twice for each rate that binds it. Apply also takes the lock on its notes once more for each group of entries,
to see whether the reserve is allowed yet.

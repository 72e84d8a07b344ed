# Naming clients

> Area: operations. Status: current. Result: `top`, `kick` and `locks` ask every node, and cost the leader nothing.

An operator could see that the store was flooded or a lock was stuck, and not by whom. [The commands](../docs/commands.md#finding-a-client)
that say so must cost a restarting fleet next to nothing.

## Choices

Only the chosen ways were built. The others were ruled out by argument.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Where to count | On the connection | A table of users for the node | The table needs a lock or atomics in every call |
| How to get rates | Read the counters twice, on request | Moving averages | Nothing is walked while nobody asks |
| Whose a lease is | Its last user, noted by the shard | An owner in the log | 0.1.0 cannot apply that, and an address goes stale |
| Space by prefix | A scan of a snapshot | Totals kept by apply | Every write would pay for a rare question |

Two readings alone miss a client that opens a connection for each call, so a connection that closes during a
measurement is read as it goes. The price of keeping holders out of the log is `unknown` after a node restarts.

## What a call pays

This is counted from the code. Instructions were not measured.

| Step | Added |
|---|---|
| A connection | One allocation, and two for each user that calls on it |
| A call | One to three additions, and a search for the user's name among those of the connection |
| A read or write of the socket | One addition |
| A grant or renewal | A clock reading and an insertion into a B-tree, which may allocate for a new lease |

None takes a lock. Every 30 s each shard forgets the leases that have ended, 128 under one read lock.

## What a question costs

One node on four cores of a busy machine, built without LTO, had 2,000,000 keys, 15,625 leases in 800 locks, and 15,000
idle connections from as many addresses. The limit on descriptors was 20,000, so 40,000 were not tried. The figures are
threads' CPU time from `schedstat`, summed over the four shards and over the readers.

| During | Shards | Readers |
|---|---|---|
| 1.3 s of nothing, twice | 38 and 45 ms | 0 and 1 ms |
| `top`, with its second of measuring, twice | 73 and 77 ms | 147 and 164 ms |
| `locks` | 13 ms | 171 ms |
| `kick` | 5 ms | 0 ms |

A shard yields after every 128 connections or leases. Its watches are tallied in one pass, as they already were each
second for the metrics; with 8,000 streams of 20 watches on one shard and a cold cache, that pass took 0.4 to 0.6 ms when all
were current and 3.6 to 5.9 ms when all were behind (five runs each, by the wall clock of a busy machine). So it is not sliced.

# Shared names in Go, Java and Python, and their check under faults

> Area: clients. Status: current. Result: Permits and partitions reuse each library's grants and fences.

The server [decides who holds](sharing.md). Each hold is one leased key, so each library's grants, fences and rules for doubt serve as they are.
Two things were left to design: how to wait, and how to hand a partition to the user's code. The options that lost were ruled out on paper, and have no numbers.

## What a review of the calls found

- A worker that leaves deletes its claim before its partitions. A worker with another count could then have taken a number that covers the same data. The count is now in each partition's key.
- A partition's key can be newer than a plain lock that waits on the name. So that lock is not promised to exclude the workers.

## How to wait

| Option | Outcome |
|---|---|
| Watch the prefix, and ask after each deletion | Every release wakes every waiter |
| A long poll for each waiter | 200 threads at one semaphore take 200 streams, or 200 connections in Python. Behind a proxy's limit they could hold up renewals |
| **A long poll for a session's oldest waiter** | Chosen. No claim is admitted before an older one. The cost is that a session's waiting readers learn of their turns one round trip apart |

Each library takes an answer that is 0.1 to 0.4 s late as a reason to probe its node, and Python has only a few knocks to spend. So a long poll's answer counts as owed only once its wait is over.

## How to hand out a partition

| Option | Outcome |
|---|---|
| Callbacks for "assigned" and "revoked", as in Kafka | No threads, but each user must write the code that stops the work and waits for it, on which safety depends |
| **A function for each partition, as in `lead`** | Chosen. The release follows the function's return, so it cannot come early. Java and blocking Python pay a thread for each partition |

After a doubt the key is kept, and the work runs again with the same token. Releasing it would be simpler, but a long outage would then move every partition.

## The check

[Fault testing](tests-of-0.5.0.md#shared-names) describes it. It passed 20 runs of 20, with about 23,000 grants, two runs at a time on three cores of a machine whose load was about 200. One run with `-full` passed too, with 11,823 grants in 400 s.
Of 20 runs of its first version, one failed because a JVM printed a warning among its reports. The JVMs now run with `-XX:-UsePerfData`.

The checker's own test has 13 planted records. These bugs were planted in the libraries, for one run each:

| Planted bug | Caught as |
|---|---|
| Python trusts a lease for three TTLs | Two owners of a partition, and tokens that do not rise |
| Java takes `WAITING` for `HOLDING` | More holders than the limit, a holder beside a writer, and tokens that do not rise |
| Go's writes drop their fence | **At first not caught,** since every program asked before it wrote. An owner whose grant has ended now writes once more, and the bug shows as two owners |

Locks are held for only 80 ms, so the check seldom sees a permit or a read lock that is believed in for too long. Partitions, which share that code, are held through every fault.
It does not use TLS, logins or proxies, and reaches Python's asyncio classes only through the blocking ones.

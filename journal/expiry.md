# The end of a large lease, and what else expiry could save

> Area: leases. Status: current. Result: A large lease's keys are removed on all cores, and its events made in the background.

## The problem

The end of one lease with 5,000,000 keys stalled every node for 6 s, and sessions were lost. Under the write lock,
each key was searched for by itself, given a tombstone and appended to history. A range deletion already left
its tombstones for later. Separately, 400,000 instances want an ordinary lease to end in 2.5 µs, and it [took 5](apply.md).

## A large lease

The lease's tree and the key tree are both in key order, so one walk takes the keys out, with one search for each
leaf. The records reach history as a sweep, which also frees the lease's tree. No log entry, revision or event changes.

`cargo bench -p tidewater-node --bench blip -- large-lease KEYS`, without LTO. The figures are apply's CPU time.
Variants ran at the same time, on 32 cores with a load average of 300 to 600, which about doubles all times. Every
variant ended with the same state hash.

| | 1,000,000 keys, three runs | 5,000,000, one run |
|---|---|---|
| A search and a tombstone for each key | 1.57, 2.01, 1.75 s | 12.95 s |
| **One walk, and a sweep** | **0.28, 0.20, 0.17 s**; 0.49 under a profiler | **2.92 s** |
| And totals kept for each lease, and no copy of what leaves a shared leaf | 0.18, 0.16, 0.14 s | Not run |

The walk and the sweep were not timed apart. Of what remains, a third is copying leaves that a checkpoint's snapshot
shares, and a fifth is reading each record to subtract it from the totals. The last row, commit `4407871`, removes both. It is left out because
it changes every put of a leased key, and has not been through the simulator or the fault test.

The wait still grows with the keys. Only leaving them in the tree as ghosts would end that, and then the counts and spans
of create revisions, which say who holds a lock, would be wrong meanwhile.

The guess was 50 ns a key, as for a range. That figure is for keys written in order, whose records lie together in memory.

## On all cores

The walk now prefetches, and sums the totals as it goes, so it reads each record once. Subtrees are independent, so each 131,072 keys
get a thread. Where the work is cut depends only on the trees, and the result does not depend on it at all.

With 5,000,000 keys, on a quiet 32-core machine without LTO, three runs of each alternately. The old figures are CPU time on one thread, and the new are
wall time. All ended with the same state hash.

| Cores | `0246a1b` | `0540f44` |
|---|---|---|
| 3 | 0.73, 0.91, 0.73 s | 0.37, 0.21, 0.27 s |
| 16 | 0.98, 0.82, 0.81 s | 0.11, 0.09, 0.10 s |

On three cores that were shared with other work it took 0.62 s. [Limits by prefix](../docs/capacity.md#tenants) add a pass over the keys on one thread, which was not timed.

The wait is still linear in the keys. Ghosts were not built, for the reason above.

## Ordinary leases: unchanged

A blip of 400,000 in the same benchmark, one run of each at the same time, under the same load:

| | Expire | Start | Put |
|---|---|---|---|
| As it is | 13.9 µs | 35.0 µs | 4.0 µs |
| One tombstone for 16 leases: wrong, but the most that handing records on could gain | 11.6 | 30.7 | 3.6 |
| Lists allocated at their full size | 12.4 | 36.2 | 4.5 |

Starts and puts differ by as much as expiry does, though the second row does not touch them. So neither gain is shown.
A profile puts tombstones at about a tenth of an expiry. Handing them on would give that work to the first shard to read
the change feed, within a millisecond, while the other shards waited for it. So only large leases are handed on.

In that profile, searching and changing the key tree is about two fifths of the thread, the directories of the lease maps a
tenth, and fresh pages and the allocator an eighth. Reaching 2.5 µs therefore needs removal in parallel, and cheaper directories
too. [keeping-a-copy.md](keeping-a-copy.md) has what came of that.

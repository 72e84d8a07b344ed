# Apply in a mass expiry

> Area: storage. Status: current. Result: Cuts the apply thread's CPU time while a dead fleet's leases expire.

## The problem

Every node applies the log on one thread. From 100,000 instances on, the expiry of a dead fleet
[saturated it](separate-machines.md#bottleneck-4-apply-in-the-expiry). At 400,000 it must end 148,000 leases a
second, which leaves 6.7 µs for each if it does nothing else.

The state's benchmark said 8.2 µs, but it has no history, snapshots or readers. `cargo bench -p tidewater-node`
plays a blip of 400,000 over 2,000,000 keys through the real applier, in real time, with all three. It said
13 µs, and three fifths of the profile was the tree's searches, as in a real node.

On these virtual machines a cache miss that waits for the last one takes 130 to 270 ns, and one of many in
flight takes 8 to 16. So the aim was to overlap misses rather than to have fewer.

## Result

CPU time of the apply thread, on a quiet 32-core AMD EPYC virtual machine. Old (`914e750`) and new (`2defe65`)
ran alternately, three times each, with thin LTO. All six ended with the same state hash.

| | Before | After |
|---|---|---|
| Expire a lease of 4 keys | 14.9, 12.1, 15.6 µs | 5.0, 5.5, 5.4 µs |
| Start an instance | 27.1, 23.7, 26.1 µs | 15.1, 16.2, 14.7 µs |
| Put, Zipf | 3.5, 3.4, 3.6 µs | 2.3, 2.1, 2.0 µs |
| Renew | 1.35, 1.38, 1.33 µs | 1.03, 0.89, 0.87 µs |
| Furthest behind the log | 5.0, 3.6, 5.4 s | 0.27, 0.51, 0.41 s |
| `drill blip` of 40,000 over 400,000 keys: apply's busiest second | 322, 291, 320 ms | 202, 205, 212 ms |
| The same, a second of the ramp after the expiry | 135, 123, 126 ms | 110, 106, 109 ms |

The drill gains less because its entries are small: there is little to overlap, and waking the thread costs
as before. Memory at 2,000,000 keys is unchanged.

## The steps

Single runs on a busy machine, which moved by a fifth from run to run. Until the last step the benchmark
renewed in the order of lease ids, which flattered the lease map.

| | Expire | Start | Put |
|---|---|---|---|
| As it was | 13.2 µs | 29 µs | 5.5 µs |
| Search for the next 128 keys in step, only to warm the cache (`2a835f0`) | 10.0 | 28 | 5.1 |
| Branches keep eight bytes of each floor; a node's copy prefetches the counts (`38ff914`) | 6.8 | 20 | 3.5 |
| Leases end in batches, and keys go by the path that the search found (`84e6718`) | 5.7 | 18 | 2.9 |
| 16, 32 and 128 keys at a time, side by side | 5.3, 6.7, 6.9 | 18, 19, 21 | 3.3, 4.1, 3.7 |

Warming changes nothing and returns nothing, so it cannot alter a result. A path can go stale within a batch,
so it counts only if it still ends at the very record; otherwise the key is searched for again.

Renewals in no order spent most of their time in the ordered map of leases, and in copying its leaves after
each snapshot, which raised the count of every lease's tree of keys.

| Each pair side by side | Renew | Ordered map, same run |
|---|---|---|
| Pages of 32 ids, with the keys in a second map (`b18a9b4`) | 1.31 µs | 1.71 µs |
| And looking ahead (`1c16856`) | 1.27 | 1.71 |
| Pages of 128 (`2defe65`) | 0.75 | 1.61 |
| Pages of 128, but the keys in an ordered map | 0.73, and expiry 12% dearer | 1.61 |
| Pages of 128, with random ids chosen by clients | **3.03** | 2.34 |

The last row is the price. Expiry still fell in that run, from 23.6 to 9.9 µs. etcd's Go sessions leave the id to
the store, which picks consecutive ones.

History's writer copies the list of unindexed chunks for each new chunk, which is quadratic when the indexer
is starved. Chunks now grow with that list. That was reasoned from 2% of the profile, and not timed alone.

## Wrong guesses

- That snapshots were frequent and path copying was much of the cost. Readers use the lock, only checkpoints
  and slow reads hold snapshots, and copying was 9%.
- That overlapping the searches would be enough. Each still read too many lines until branches had heads.
- That larger batches would overlap more. Past 16 they were no better.
- That a directory of 12,500 pages would stay in the cache. It took 270 ns a lookup.

## What is left

- At 400,000 the expiry takes 0.8 of the thread, and starts and puts 0.26 more, so apply still falls a few
  tenths of a second behind.
- 15 to 30% of the thread is the kernel clearing fresh pages, which costs 3 ms a MiB on these machines.
  It is also about half of the history and checkpoint threads, whose own code was not made cheaper.
- Not built: deleting in key order, since a batch's keys share only the top of the tree, which is cached anyway;
  and leaving a renewed lease's old deadline in the queue, which moves the work into unsliced bursts.

# The tree of live keys

> Area: storage. Status: current. Result: A copy-on-write tree, with snapshots in constant time.

## The problem

Two million keys of 1 KiB live in memory, and one thread writes them. Four things pull on the structure:

- Checkpoints, backups and long lists need a snapshot that costs apply nothing to take.
- Every Range returns `count`, which ignores `limit`. A page of 500 keys must not walk two million.
- The Go lock recipe asks for the key with the highest create revision below its own. With 40,000 waiters, a scan per call is quadratic.
- Start-up time is part of the main job, so loading must use every core.

## Options

All figures are from a shared 32-core AMD EPYC virtual machine with other builds running, and moved by up to a factor of two between runs. They compare options and are not benchmarks. Commit `f6c4012` has the benchmark of the two library maps (`benches/rivals.rs`). Its figures are for the bare map; ours are for the whole of `State::apply` or `State::range`, from the same run.

| 2,000,000 keys | `std` `BTreeMap` | `imbl::OrdMap` | Own tree |
|---|---|---|---|
| Overwrite, uniform | 5.6 µs | 5.8 µs | 7.0 µs |
| Get, uniform | 5.2 µs | 5.3 µs | 5.8 µs |
| Snapshot | 399 ms | 41 ns | one pointer |
| Count every key | 31 ms | 29 ms | 0.9 µs |
| First or predecessor among 40,000 | 2.1 ms | 4.4 ms | 1.7 to 3.3 µs; 162 µs at worst |
| Build from sorted pieces in parallel | no | no | yes |

Point operations are the same in all three, because cache and TLB misses are nearly all of their cost. The other rows decided it. `imbl` stayed for the smaller maps, which need none of those. Leases later got [pages of their own](apply.md).

## Finding the predecessor

A second index by directory and create revision would be logarithmic in every case. But it is exact only when the prefix has no deeper keys, and every put would pay for it. Instead each branch holds the lowest and highest create revision below each child. A search enters only subtrees that straddle the revision asked about.

The weak case is the middle of a queue whose key order is unrelated to its age: 160 to 260 µs for 40,000 waiters, against 3 µs elsewhere. Joining and handing over use the two ends, and the store picks rising lease ids of equal width, so the weak case needs client-chosen ids and a waiter leaving from the middle. The second index was not built.

## What measuring changed

- Bisecting a leaf read five records, each on another page. A hash of the key beside each pointer finds a present key with one. Overwrite went from 6.8 to 5.3 µs and get from 7.1 to 5.3 µs in back-to-back runs, for 30 MB.
- Range deletes removed key by key, with a descent each. They now cut a span out in one pass. Deleting all two million keys, and freeing them, took 7.0 s before and 2.4 s after, but the first figure was taken at a lower priority on an overloaded machine.
- Transparent huge pages for jemalloc cut random puts and gets by about 30% in one run, and did not speed loading up.
- A wrong guess: loading took 3.2 to 4.8 s, and I blamed page faults. Run at a higher priority it took 1.24 s into fresh pages and 1.05 s into reused ones. It had been waiting for cores.

## Where it stands

`cargo bench -p tidewater-state`, at raised priority on the loaded machine, before [searches were batched](apply.md):

| | |
|---|---|
| Resident, 2,000,000 keys of 1 KiB | 2.52 GiB; a record falls in jemalloc's 1,280-byte class |
| Create in order; overwrite at random | 1.9 µs; 3.8 µs |
| Overwrite, with a new snapshot every 1,000 writes | 22 µs |
| List 100 keys of 200 B, encoded: hot; cold | 6.6 µs; 22 µs |
| Grant; renew; expire a lease of 3 keys | 0.5 µs; 1.1 µs; 11 µs |
| Load from memory on 3 threads | 1.24 s |
| State hash | 22 ns |

Two requests still hold apply up in proportion to the data: a delete of a huge range (2.4 s for everything then, and [0.1 s now](bad-neighbours.md)), and a comparison over one (0.42 s for everything; a transaction may cover the store at most twice). They are atomic, so slicing them needs a state that is half way through an entry. That was not built.

## Smaller decisions

- **The hash is a sum** of each record's own hash, so it is always current and nodes can compare it at any log index. It detects accidents, not attacks.
- **The quota travels in the proposal.** Checking before proposing would use a stale size, and would refuse a write just after another node's delete had made room.
- **Small replies are copied under the lock**, up to 64 KiB. Holding records by reference writes to the counts of the very records that all cores are listing. This was reasoned, not measured.

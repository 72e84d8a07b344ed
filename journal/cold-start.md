# Keys first, values later

> Area: storage. Status: current. Result: A node serves from an index of its keys, and loads the values afterwards.

## The problem

After a real power cut, on disks of 125 MiB/s, a node with 2,000,000 keys of 1 KiB served after 18 to
22 s. It read 2.6 GB first, and a restarting fleet needs almost none of that. One voter at `76b6cf1`,
with reads held to that speed and 3,000 a second (2 runs):

| Step | Read | Time |
|---|---|---|
| Delta, then base | 136 + 2,128 MB | 1.1 + 16.2 s |
| Opening the log | 386 MB | 3.0 s |
| Replay of 35 s of the fleet's writes | cached | 0.6 s |

The [earlier design](checkpoints.md) had been timed with a warm page cache, where the same start took 2 s.

## Options

These figures come from a throwaway prototype and from counting the real log's tail, in the same set-up.

| Design | Before the first answer | Serves after | Basis |
|---|---|---|---|
| A mapped tree (LMDB), or any engine that reads a page for each key | 47,850 reads to replay the tail; 8,226 for 3 s of puts | 15.8 s; 2.6 s | 1 run, look-ups only |
| Our own leaves as 32 KiB pages, on demand | 31,806 of 54,409 pages | 10.6 s | Counted |
| Pages of keys only, on demand | 3 s of puts touch 913 of 991 | No better than reading all | Counted |
| Keys first, with values up to 256 B beside them | 172 MB after 13 minutes; 550 MB after 3 hours | Adds 1.3 s; 4.2 s | Measured size; model |
| Keys first, the whole log | 419 MB | 4.0 to 4.6 s | 3 runs |
| Keys first, the log from its tail | 84 MB, of which keys are 33 | 1.2 to 1.8 s | 13 runs |
| **The same, with a tail of 15 s** | **65 MB** | **0.83 to 0.90 s** | 3 runs |
| The 35 s tail, with 10,000,000 keys of 100 B | 179 MB, of which keys are 128 | 2.1 to 2.3 s, against 14.1 | 3 runs |
| Blind puts over an unread base | About 56 MB, whatever the data | About 1.1 s | Counted |

Scattered writes defeat every design that pages on demand. Blind puts alone do not depend on the data,
but serve nothing else: a delete or a transaction must know the key to decide its revision, and the
count, quota, hash and events stay unknown.

The prototype also found two traps. Sealing history needs every previous value, so it stalled, write
pacing took that for a slow disk, and the median write rose from 2 ms to 2 s. And beside plain 1 MiB reads,
a 64 KiB read took 110 to 180 ms; without read-ahead and at three quarters of the disk's speed, 0.3 ms.

## What was built differently from that plan

| Plan | Built | Why |
|---|---|---|
| A cell of 16 B in every record | A pointer of 8 B, and the cell apart | Only stubs need it, and the pointer also says which records are stubs |
| `wire()` and `value()` return an `Option` | They panic on a cold stub | Most callers hold a record that cannot be cold. The few ways out of the state are `Body::cold`, `State::cold_for` and history's readers, and a property test and the simulator drive them cold. The price: a new caller is not found by the compiler |
| Every waiter asks the loader | Any thread may read a block | Apply, history's readers and the simulator then need no queue. Only replies wait in one, so that a vast list holds no worker |
| A damaged block is fetched as a key range | Each record is checked by its digest, and fetched by key and revision | One flipped bit costs one value, and a peer that has overwritten it answers from history |
| Runs in a folder of their own | Beside the index | One folder's sync orders both, and a restore renames one folder |
| Merge into the base at a quarter of its size | Merge all when a fifth is dead | A bulk load has nothing dead, and growth by quarters would write each byte five times. Writing the index counts each run's live bytes for nothing, so a run with none is simply dropped |
| Merging on its own thread | Steps between the checkpointer's steps | No two writers race for one name, or for the last room on a disk |
| The old state goes before a snapshot loads | After its index has loaded | Stubs are an eighth of the state, so readers need not wait at all |

A merge's result must start and end at checkpoints' revisions. My first draft began each run where the
last *named* run ended, which moves backwards when a dead run is dropped; naming a merged run would then
have removed a newer one. The index now records its own revision.

## Floods

I kept the rule that in a flood a checkpoint rests as long as it took. With runs that diverges: each rest
makes the next run larger. In one load of 2 GB the runs grew from 62 MB to 594 MB, and a restart after the
flood served in 2.7 and 5.1 s (two runs, a busy machine). Now only the index earns a rest, and a checkpoint
that is behind syncs every 8 MiB.

`cargo run --release -p tidewater-node --example measure -- FOLDER 1 2000000`, without link-time
optimization, on 4 cores of a quiet machine with a fast disk, three runs each, alternately. It restarts
with a warm page cache straight after a flood of 1 KiB puts, so this shows the bound on replay and not the
disk. The later build also has some other changes of that day.

| | Base and delta (`3d009bc`) | Index and runs |
|---|---|---|
| State loaded after | 0.97, 1.08, 2.04 s | 0.37, 0.43, 0.47 s |
| Serving after | 4.5, 5.2, 5.9 s | 1.1, 1.5, 2.2 s |
| Loading, thousand puts a second | 148, 268, 273 | 222, 288, 304 |
| Overwriting at random, the same | 113, 185, 188 | 135, 179, 191 |
| One put at a time, median; p99 | 0.41 to 0.43; 0.9 to 1.1 ms | 0.41 to 0.45; 1.2 to 1.4 ms |
| A warm get, in the state's benchmark | 2.2 to 2.6 µs | 2.4 to 3.5 µs |
| A warm overwrite | 2.2 to 2.5 µs | 2.2 to 2.3 µs |
| A warm list of 100 keys | 8.6 to 13.0 µs | 9.0 to 14.5 µs |

The medians of warm work are within the noise. The p99 of single puts was higher in all three runs, for a reason that I did not find.
That figure is the 31st slowest of a new folder's first 3,000 puts. `strace` counts 45 other syncs among them, for spare log segments and
the ballast, and none among the next 3,000. So it shows how puts meet those, and says little of a node that has been running.

Writes are not throttled to keep replay short. A bound of 1.5 s would bind a flood of small puts, whose
index alone takes a good part of a second to write, and would halt writes during a load, when no checkpoint can finish.

## On separate machines

One run of `power-cut` with a Go fleet of 40,000 at `9a33ee2`, which also opens the log from its tail: the five
nodes served after 1.05, 1.56, 1.58, 1.64 and 1.93 s, as the fleet saw them. In the three logs that I read,
the keys were in 0.6 to 0.7 s after the process began, and it was ready after 1.2 to 1.4 s. The values
took 38 s, beside a fleet that kept the cores busy, and no checkpoint was written meanwhile. No session was lost. [power-cut.md](power-cut.md) goes on from there.

## Taking turns through a mass expiry

Turns were spaced by work, and a fleet's expiry is a period's work in two seconds, so four nodes began
a checkpoint between 5.9 and 8.5 s into a blip. Slots by the lease clock would stall when that clock does.
Instead the work that a node heeds rises by one member's share a second at most. It may trail by a
period, which lengthens replay by as much just after such a burst.

## What is left

- A comparison of values over a vast range makes every other node's apply wait for those values.
- A node sends no snapshot or backup until its values are in, which takes 22 s for 2 GB, or about 55 s beside a restarting fleet.
- Every checkpoint writes the whole index, and in a blip one falls due every few seconds. What that costs a warm blip was not measured by itself.
- A node that needs a damaged value, which its peers have compacted away, must be started again.
  Installing a snapshot under entries that consensus has already handed to apply was too much risk for so rare a case.
- Damage to every member's index still needs a restore. The index is a sixtieth of what was at stake before.

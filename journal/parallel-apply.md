# Deciding in order, and changing the tree on several threads

> Area: storage. Status: current. Result: One thread decides the commands, and several change the key tree.

## The problem

At 1,000,000 instances a dead fleet's leases come due at 375,000 a second, beside 33,000 starts and 75,000 puts. One thread took 5.8 µs
to end a lease, and [the player](player.md) ended the last one 35 s late. With 100 users and their limits it was 21 s late at 400,000.

## Result

The player with three voters of eight cores, on a quiet 32-core AMD EPYC virtual machine. `143740b3` without LTO, with switches added for
the ablations. One run each, and every check passed. The build from before this work was not run there.

| | Ready p99; late, s | Target |
|---|---|---|
| 400,000 | 0.12; 0.44 | 0.1; 0.3 |
| 1,000,000 | 0.82; 12.4 | 1; 1 |
| The same, with the leader killed | 2.5; 19.2 | 2; 4 |
| The same, with authentication and limits | 23.8; 37.7 | 1.2; 1.2 |
| 1,000,000 on one thread, with entries spaced as before | 7.7; 33.9 | |
| 1,000,000 on six threads that spin, with batches of 4,096 keys | 1.9; 12.7 | |

**Only the ready time at 1,000,000 is met.** Starts and puts still take about three quarters of the deciding thread. So the lease clock gives
expiry its least share, a quarter, and at 3 µs a lease that is the 70,000 to 90,000 a second that were seen.

## The floor

Counted, not measured. A lease of four keys touches about 120 lines that are not cached, or 3 µs with the misses overlapped. About 0.7 µs stays on one thread: choosing
the lease, sorting the edits and appending to history. So four threads could reach 1.5 µs, and take 2.7 to 3.5. About 1.1 µs of a put stays on one thread: decoding,
deciding, routing, attaching to the lease, history and the answer. With grants and renewals that is 0.4 of the thread at 1,000,000. The expiry would then take
3 s and be about 0.5 s late. So this design meets 1 s only at its floor, and both parts are at twice theirs.

## Each step

`cargo bench -p tidewater-node --bench blip -- 1000000 small`, in µs by the clock. Its entries have 150 puts, or 266 puts of starts, or 750 leases.
Runs with the same arguments all ended with one hash, whatever the build or the threads.

On the quiet machine, four at a time. Two figures are from two such rounds, of which the second was slower throughout:

| | Start | Expire |
|---|---|---|
| One thread, small slabs | 14.0; – | 4.5; – |
| One thread | –; 14.5 | –; 5.1 |
| Four threads, no prefaulting | 10.1; – | 2.85; – |
| **Four threads** | 10.5; 12.7 | 2.68; 3.53 |
| Four, and helpers spin for 150 µs after a batch | 9.6; – | 2.24; – |
| Four, with batches of 8,192 keys | –; 11.9 | –; 2.70 |
| Six threads | –; 11.8 | –; 3.10 |

The last three gain here but gave the player nothing together, since a voter's eight cores are full. Spinning takes CPU from clients, and larger batches make readers
wait. [The patch](patches/apply-switches.patch) has them.

The rest are single runs on six cores of a machine with a load average of 40 to 120. Times moved by a fifth, and on four threads by up to 90%.

| Step | Before | After |
|---|---|---|
| Books of leases and slots of deadlines by index: a renewal | 0.48 µs | 0.20 to 0.25 µs |
| The runway from 128 items of each slot | Up to 12,000 items a slot | Not timed |
| With users and limits, all steps together: start; expire | 34; 11.9 µs | 17.8; 4.3 µs |
| Slabs of up to 16 pages: the allocator's share of apply, at 600,000 | 11.3% | 8.3%; an idle node has 2 MiB more |
| Prefaulting: clearing pages, likewise; furthest behind | 5.4%; 0.91 s | 0.3%; 0.34 s; 70 MiB more at the peak |
| Entries a third of apply's lag apart: one voter at 700,000, late | 7.9 s | 4.3 and 3.3 s, but also with a third thread and larger slabs |
| And 5 ms apart while expiry is paced. This came after the result above | 3.0, 4.1 s | 2.7, 1.8 s |
| Finding the next batch's leases during this one's tree | | Not timed alone |
| One thread at 300,000, side by side, twice: start; expire | 20.7, 20.3; 6.0, 6.0 µs | 18.5, 17.1; 5.9, 5.6 µs |
| The same at 40,000, once | 24.6; 5.5 µs | 20.6; 5.2 µs |

## Choices

- **A queued put goes through the ordinary checks,** on keys that lack the queued puts. A table in `parallel/independence.rs` says when that gives the same answer. Looking up
  every old record first would need no table, but leaves making records on one thread and needs a second round of jobs. That was reasoned, not built.
- **Rayon, with the apply thread inside the pool.** A scope that is opened from outside waits for every helper to wake, even once the work is done.
- **Deciding does not run ahead of the tree.** Readers share the state, and need it whole between batches. So the deciding thread overlaps only what readers cannot
  see, or what belongs to the same batch: the lease table, history, and look-ups for the next batch.

## Wrong guesses

- That 96 puts were worth sharing. At 150, four threads took 2.3 to 2.6 µs a put, and one took 1.9 to 2.2. A wake-up costs 30 µs or more on these machines.
- That a busy cluster makes large entries. A full round starts after 0.3 ms, so the player's were too small to share.
- That a full apply thread lags. In a paced expiry the lease clock waits instead, so spacing entries by the lag alone did too little.
- That the benchmark would predict the player. It falls 2 s behind where the player is 12 s late: it has no lease clock to pace it, and its entries are always 2 ms apart.
- That threads would hide page faults. One fault stalls the whole batch.

## Tests

Eighteen rules were taken out one at a time. The differential test's 200 random logs caught 14, and three more got tests of their own. The last, that no put is queued
during a restore's hold, is only cautious: such a put is refused on the stale keys whenever it would be on the true ones.

## What is left

- Queueing across entries, with each entry's hash worked out afterwards. Batches would then be large on every node, whatever the leader does.
- Decoding, access checks and answers on other threads. Users and limits still add about 1.3 µs to each command, all on the deciding thread.
- After a fault the leader goes through the next 500 ms of deadlines every 150 ms, to see whether it owes grace. That was not timed.

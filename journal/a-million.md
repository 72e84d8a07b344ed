# A million instances: where the voters' time goes

> Area: performance. Status: current. Result: The target is missed. The one thread that decides commands has a fifth to a half more work than fits in the expiry.

The target is that `player --instances 1000000 --voters 3 --cores-per-voter 8` is ready in 1 s at p99, and ends the last dead lease at most 1 s late. No run on separate machines was made, since the player does not pass.

[On a quiet machine](figures-published-with-0.6.0.md#the-player) it is ready in 1.1 s and 6.6 s late. There a larger share for expiry did help, unlike below.

## The limit

The dead fleet's leases come due over 2.67 s: 375,000 leases and 1,500,000 keys a second. To be 1 s late, they must end within 3.67 s. Meanwhile 33,000 instances start and 75,000 puts arrive each second.

| On the deciding thread, in those 3.67 s | How many | Least cost | Seconds | Measured cost | Seconds |
|---|---|---|---|---|---|
| Leases that end | 1,000,000 | 1.5 µs | 1.5 | 2.2 to 2.7 µs | 2.2 to 2.7 |
| Starts, of five commands | 122,000 | 5.5 µs | 0.7 | 9.6 to 10.5 µs | 1.2 to 1.3 |
| Background puts | 275,000 | 1.1 µs | 0.3 | 1.9 to 2.6 µs | 0.5 to 0.7 |
| Renewals of the new fleet | 400,000 | 0.2 µs | 0.1 | 0.25 µs | 0.1 |
| **Together** | | | **2.6** | | **4.0 to 4.8** |
| The lease clock allows, at 90% | | | 3.3 | | 3.3 |

Both costs are from [parallel-apply.md](parallel-apply.md): counted for four threads, and measured by the benchmark on a quiet machine. The benchmark has no readers and builds no replies, so a voter's are higher.
Expiry gets what the rest leaves, so a small excess makes a large delay. At 2.5 µs a lease, a share of 0.7 is 0.9 s late, one of 0.4 is 3.6 s late, and the least share of 0.25 is 7.3 s late.

## Where the time goes

One voter on six cores, with three threads for apply, no link-time optimization, and the patch of the leaves below, under a load average of 145 on 32 cores. **Its times are well above those of a quiet machine.** The blip took 35.6 s.
Ready was 2.6 s at the median and 5.0 s at p99. Half of the dead leases had ended at 20.5 s, nine tenths at 33.7 s, and the last at 35.5 s. Every check passed.

| Thread | Ran, s | Waited for a core, s |
|---|---|---|
| **Apply, which decides** | **30.2** | 3.7 |
| Its two helpers | 18.9 | 21.3 |
| History's three threads | 17.1 | 3.5 |
| The player's relay, in place of shards | 13.6 | 14.2 |
| Checkpoints | 11.4 | 0.3 |
| Consensus and the log | 11.6 | 15.4 |

So the deciding thread was running or ready to run 95% of the time, and no other was half busy. In 3 s of the expiry, by `perf`, with functions grouped by their names:

| The deciding thread | Share |
|---|---|
| Key trees: routing, its own part of the shared jobs, and each lease's keys | 38% |
| Deciding and queueing commands | 14% |
| Tables of leases and deadlines | 11% |
| Decoding | 9% |
| The allocator | 8% |
| Making records | 5% |
| The kernel | 5% |
| History, and the rest | 10% |

The shared jobs' closure has 9%, and no other function has 4%.

## What each change gained

| Change | By itself |
|---|---|
| [A slow voter's credit](a-slow-voters-writes.md) | It is for 400,000. The player's front ends get no credit early, and their windows hold fewer writes than a shard's old limit |
| A leaf's entries say where each key forks from the last, so an insertion reads one record and not five. A leaf that splits keeps its room, unless its keys come in order | Too little to tell from noise, so it is only [a patch](patches/leaf-forks.patch) |

The leaves, side by side on four cores each and then with the cores swapped. The benchmark ran at 400,000 on one thread, and ended with the same hash.

| | Before | After |
|---|---|---|
| A start | 22.2; 19.4 µs | 20.8; 17.6 µs |
| A put that replaces | 2.9; 2.8 µs | 3.1; 2.9 µs |
| The end of a lease | 7.1; 5.8 µs | 7.2; 6.2 µs |
| The player's apply thread, for 200,000 joins over `Attach` | 10.4; 9.3 s | 8.6; 9.1 s |

Two runs of one build differed by up to a third, so only the direction is known: new keys are cheaper, the rest may be a little dearer, and at a million those cancel. In profiles of joins at 400,000, searching and inserting took 36% of the thread both before and after.

## What failed, and wrong guesses

- **Giving expiry a larger share** only moves the delay. With its least share at the whole thread, by [a patch](patches/expiry-pace-switches.patch), the last lease was 16.2 s late in place of 27.5, and the ready p99 was 6.9 s in place of 5.0.
- **The least share is not kept once the thread is full.** Writes then stand in a queue, and each 250 ms of it halves the expiry's pace. In the run above 33,000 leases ended a second, until the starts were over. That is probably why users and limits, which cost a sixth more, make the expiry several times later. It was left, since the same rule keeps slow followers from falling behind.
- That cold records in the leaves were 6 to 8% of apply. With them gone, the time showed in asking for the leaves and branches themselves.
- Looking for a present key by its hash before following the forks gained nothing that could be measured.

## What stands in the way

The deciding thread must lose at least a sixth to a third of its work, and no one function has a tenth. Two designs could do that, and neither was built:

1. **Take the tree off that thread,** which is the 38%. Deciding would run ahead of the tree by an entry. Readers, hashes and campaigns' comparisons all need the tree whole today.
2. **Leave expired keys in the tree as ghosts,** and remove them afterwards. A lease's end would then take 1 to 1.5 µs. Counts, ranges and lock holders would have to look past them.

History needs 2.4 cores at the target's pace, and would be full next.

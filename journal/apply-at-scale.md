# Apply at 400,000 and a million: joins, wake-ups and access checks

> Area: performance. Status: current. Result: A blip of joins takes a third less of the apply thread. The stock start's puts cost what they did, and the target at a million is missed.

**Every figure here is one run on a very busy machine,** with a load average of 20 to 130 on 32 cores and no link-time optimization. Trust CPU times, and ratios within a pair that ran side by side.
[A patch](patches/player-switches.patch) turns the changes off one by one, for a quiet machine.

## Where the time goes

`player --voters 1 --cores-per-voter 7` at `12a4816d`. Seconds of CPU from the blip until all are ready.

| Thread | 400,000 | With users and limits | 1,000,000 |
|---|---|---|---|
| Apply | 16.9 | 20.1 | 32.8 |
| Its two helpers | 4.5 | 3.4 | 17.2 |
| Consensus | 10.3 | 11.0 | 11.3 |
| History's three threads | 6.6 | 5.5 | 16.4 |
| Checkpoints | 6.8 | 6.9 | 10.9 |
| *The run took; ready p99; late* | *30; 1.1; 2.7* | *30; 0.5; 1.7* | *38; 9.3; 20* |

The limit at a million is in [parallel-apply.md](parallel-apply.md): 0.83 of the deciding thread. In 3 s of the expiry there, by `perf`, with samples of functions that several steps share divided by eye:

| The deciding thread | Share |
|---|---|
| Its own part of the shared work on the tree | 28% |
| Routing puts to their subtrees | 11% |
| Deciding them; decoding them | 11%; 4% |
| Attaching keys to leases | 7% |
| Looking campaigns' keys up | 5% |
| The kernel, mostly wake-ups | 8% |
| Choosing leases, history, sorting, answers and the rest | 26% |

So about seven tenths of it cannot be shared, and no function has more than 6%. At 400,000 consensus takes as long as at a million: it pays for entries, and they were 0.3 ms apart.

On separate machines the joins of `Attach` took about 40 µs each, and the helpers were idle, since a nested transaction is never queued. The player now plays them, with `--attach`.

## The changes

| Change | Why | Gain by itself |
|---|---|---|
| A tree's entry says whether its key has a lease. A range is found from the lowest subtree that holds it. Apply looks ahead into nested transactions, and to their ranges' bounds | A campaign asks whether every key in its election is leased. That read 50 to 100 cold records, after eight descents from the root | **Apply 24.7 s before and 15.9 s after,** at 400,000 on one thread, with expiry and renewals in both |
| [One command for a join](one-commit-join.md) | | It is in both of those runs |
| A reader spins for 80 µs, and apply lets it in after the next command | Each slice of 0.3 ms handed the lock to sleeping readers, and then slept itself: two wake-ups with nobody working | Not measured: the player has no readers |
| A large entry does not wake a shard that has no watches | Behind edges a voter's idle shards took 0.2 of a core, and wake-ups a tenth of apply | Likewise |
| Puts are routed only as deep as the cut needs. Batches are twice as large. Helpers spin for 0.2 ms after one | The table above. An idle helper gave its core away, and waited for as long as it ran | Not measured: it needs idle cores |
| The three changes of [access-cost.md](access-cost.md). A lease's owner and grantee are removed on other threads | | **Apply 27.5 s before and 20.1 s after,** at 400,000 on one thread with users and limits. That is 16% more than without them, in another pair |
| Stale deadlines are tidied from 10 for each live one, not 4 | A lengthened lease that is renewed at the usual pace leaves 8 | Not measured |

With the stock start on one thread, at 400,000, apply took 17.2 s before and 17.3 s after.

Apply would wait up to 80 µs for readers after every 20 µs of work, if they came without a break or one lost its core while it spun. So it now works eight times as long as it has waited. That is reasoned: puts beside lists, on one and two cores, took 1.3 to 2.1 µs of apply each both at `12a4816d` and without this bound.

## Wrong guesses

- That a large fleet's entries should be further apart: 5 ns for each lease, or 2 ms at 400,000. In two pairs, with the cores swapped, consensus took 6.5 and 7.4 s against 7.1 and 9.0. But apply saved nothing, and the expiry was 9.5 and 3.4 s late against 4.5 and 1.8. [It was taken out](patches/gap-by-fleet.patch), though the other pairs here had it. A real network spaces entries anyway.
- That looking ahead to a join's keys would be enough. A tenth of the thread then went on the two ends of its election, which are searched for too.
- That renewals had become dear on separate machines, at 4 µs. The leader there also took 5,500 puts a second, and the followers' CPU time included what their hosts withheld.

## What stands in the way

- **A million.** Starts, puts and renewals leave the expiry a quarter to a third of the deciding thread, and it needs more than half. A larger share only moves the delay to starts. The design to try is still to let deciding run ahead of the tree.
- **Inserting a key reads four or five cold records** to find its place in a leaf. Two bytes in each entry, how much it shares with the key before and the next byte, would make that one. By the profile that is 6 to 8% of apply. [Built since, it gained too little](a-million.md#what-each-change-gained).
- **Disk writes are unchanged,** but for the shorter join. Each checkpoint writes the whole index, and each segment of history the values that it replaces. [Both need new formats](fewer-merges.md).

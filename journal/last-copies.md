# Recovery's loose ends

> Area: recovery. Status: current. Result: Each suspicion about recovery became a test.

Reading the recovery code left a list of suspicions. Each became a test in `crates/node/tests/cluster`.

## Joining without a leader

A node with a damaged identity may be needed to elect a leader, so it could join without one if it had any log or checkpoint, on the idea that recovery would then refuse another cluster. A damaged checkpoint is set aside unread, and a log that never joined names no cluster, so either let it take the lineage of an earlier cluster's remains. Always waiting would stop a cluster whose only state is on that node. So it joins without a leader only the cluster that its log, its founding record or its checkpoint's footer names.

## A snapshot before replay

A fetched snapshot removed the checkpoint on which the rest of the log was to be replayed, and its install dropped whatever had been applied since the fetch. Asking for it only after replay would add the two times, and leave no way past a damaged value. So the fetch runs beside replay and only its last step waits, and the install seals first.

Entries that the node holds but does not know to be committed are still dropped. The leader's reigns could often prove them, but leaders of format 1 are missing from that list, and a wrong guess would commit a lost write.

## A sole founder that founds again

It cannot be prevented: empty folders, flags that name nobody and silent peers are exactly a first start. It can be ended. Stopping at any foreign caller would let a mistyped `member add` kill a healthy store, and the remains of an old cluster kill a restored one. So the node must have begun empty and still be alone, and the caller must have a leader and list it under the id that only a founder with its flags gets. Until then it answers from an empty store.

That test failed in 29 of about 125 runs under load, for another reason. A member's identity file still had the first node as the only voter, so one stranger was a majority, and it was not heard from again. A node now stops as foreign only after replay; 60 of 60 runs then passed.

One that was down while the voters changed still counted against the old ones. If another cluster had taken their URLs, its own dialling found the strangers at once, before today's voters could dial it again, which takes up to 0.25 s. It now stops only when the strangers have been a majority for two election timeouts, during which it can serve nobody. If no member reaches it in that time it still stops, changing nothing, since a folder that is really foreign looks the same. Any later start at which one does reach it succeeds.

## A stop on a full disk

[full-disks.md](full-disks.md) keeps history out of the last 32 MiB, which the log needs. At a stop that is the worse trade: a lone node compacts past a gap, so losing the newest revisions loses all before them, while a log that later needs the room takes only the oldest. So a stop may use all but 4 MiB. A crash still loses them.

## "No member has the history"

A node fresh from a snapshot had yet to apply a compaction that its peers had, and took their "lacking" for a loss. Members now also say what they have compacted.

## Every index damaged

Nothing was wrong, and nothing is gained: the files stay through restarts, nobody serves, and one whole checkpoint brings everyone back. Without one, only a restore recovers, for the reasons in [repair.md](repair.md).

## Slow reads after a blackout

Apply reads the values that replay needs one block at a time, and `a58ba54` tried 16 at once. Whether single reads caused the 17 and 37 s of seed 97005 is not known. With `faulttest -seed 97005 -ballast 200 -faults cut-loading`, no start took over 8.3 s either way, and on a busy machine the two runs disagreed:

| Median seconds to the next commit | One read at a time | 16 |
|---|---|---|
| 150 s, on builds four commits apart | 2.2 | 4.9 |
| 70 s | 4.7 | 3.2 |

It started up to 15 threads for each batch of entries and showed no gain, so it was taken out.

## The simulator

100,000 seeds from 4000000 passed on `c7ad885`. Seed 4112664 failed there and on `a58ba54`: a lone voter's log was damaged twice, and it began again at term 0. The second damage took the only sign of the first, which is the silent rollback that [storage](../docs/internals/node.md#recovery) states and that reckless seeds are meant to leave out. Their rehearsal compared only the lengths of the two logs. It now also requires that a lost tail still shows.

The other 49,999 from 4100000 passed on `a58ba54`. Of 25,000 from 4200000 on `6335611`, one failed.

In that seed, 4210056, a deposed leader learned that its twin had its place. Such a node stays until a majority of the voters that it knows has heard so, and takes in no later membership. Three of those five were then replaced or switched off, so it neither stopped nor served (P8), and took their successors for empty disks. A later membership is committed only once a majority has logged it, and a log with two changes proves the first. So word of one, in any peer's answer or from a leader that wants the node back, now lets it stop. Adopting that membership would do as well for the first case, but a node that knows none of today's voters gets no answer to adopt it from.

Seed 5126107 was the simulator's mistake. A node trimmed its log against a durable checkpoint, the sync failed, and the frame survived. A fault then hid that checkpoint. The simulator noted a trim only after a good sync, so it blamed the node at its next start. It now notes one after a failed sync too. If the frame does not survive, those entries are excused until the next fault.

The planted bug `swapped-voter` was caught by only 2 of the first 4,000 seeds, the first being 2432 of the test's 3,000, so any change to the code might have failed the test. Twins seldom lasted until a promotion. Leaving them alone after the split changed nothing: the same 2. Holding other faults back for 5 s from the start of one twin in four gives 50, the first being 57.

Of 70,000 seeds from 5100000, run with the changes of `edcd37c`, only 5126107 failed. All 52,000 from 5200000 then passed with those of `a2651f8`.

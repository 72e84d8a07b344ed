# One greedy client and a bystander

> Area: overload. Status: current. Result: Measures what one greedy client costs a bystander.

The promise is that one client that floods requests, opens a million watches or lists 2 GB cannot
hurt the rest. `tests/go/cmd/gauge -neighbours` tries it on one node with 3 cores. A bystander in
another process puts, gets and renews 200 times a second each, open loop, on three connections, and
times its own puts' events. It goes on for a moment after the greedy client has left.

The store holds 2,000,000 keys of 1,000 B. Figures are p99 / maximum in milliseconds, from one run
on a machine that others kept fully busy. A renewal on an idle node takes about 10 ms, because
renewals are gathered. No call of the bystander failed.

| The greedy client | Its own result | Put | Get | Renewal | Event |
|---|---|---|---|---|---|
| Nothing | 3000 ms | 10 / 19 | 6 / 11 | 22 / 26 | 9 / 20 |
| 4,000 small puts at a time | 3025 ms, 93890 served | 28 / 40 | 21 / 36 | 37 / 51 | 26 / 51 |
| 4,000 small gets at a time | 3021 ms, 82060 served | 22 / 45 | 18 / 50 | 36 / 46 | 20 / 45 |
| 1,000 lists of 1,000 keys at a time | 3018 ms, 1314 served | 35 / 42 | 35 / 47 | 47 / 61 | 30 / 39 |
| 200 puts of 1 MiB, all at once | 1934 ms | 52 / 62 | 21 / 30 | 44 / 59 | 53 / 62 |
| A million watches on one connection | 4132 ms, 131072 granted | 33 / 102 | 29 / 101 | 46 / 102 | 48 / 103 |
| A million watches on 8 connections | 1652 ms, 1000000 granted | 173 / 218 | 173 / 218 | 189 / 233 | 190 / 222 |
| The same, all on the bystander's key | 6867 ms, 1000000 granted | 9 / 30 | 7 / 30 | 21 / 30 | 8 / 30 |
| List all | 9884 ms | 8 / 31 | 5 / 8 | 20 / 45 | 7 / 30 |
| RangeStream of all | 4094 ms | 6 / 9 | 4 / 8 | 19 / 22 | 6 / 8 |
| 64 sorts of all at a time | 3001 ms, 25 served | 6 / 22 | 3 / 6 | 19 / 33 | 6 / 21 |
| 64 pages at a time at an early revision | 3001 ms, 52090 served | 7 / 10 | 4 / 6 | 19 / 24 | 6 / 9 |
| Watch all from the start | 6462 ms | 9 / 42 | 3 / 8 | 20 / 46 | 8 / 41 |
| 64 read-only compares of all at a time | 3002 ms, 74 served | 13 / 33 | 3 / 6 | 24 / 47 | 12 / 32 |
| 64 writes at a time that compare all | 3002 ms, 5 served | 105 / 115 | 101 / 111 | 111 / 121 | 104 / 115 |
| 1,000 writes at a time that compare 30,000 keys | 3010 ms, 2595 served | 59 / 71 | 58 / 83 | 68 / 84 | 54 / 82 |
| Delete all | 1291 ms | 1,289 / 1,322 | 1,287 / 1,322 | 1,308 / 1,332 | 1,291 / 1,332 |

etcd 3.7.5 with 1,000,000 keys of 100 B gave the bystander's put a p99 of 28 ms alone, 171 ms beside
the puts, 69 ms beside the gets, 401 ms beside the list and 5,398 ms beside the sorts. With 64 writes
that compare everything, the case had not ended when the run was stopped after 100 s.

## Three things hurt, and were fixed

The table is from after the first two fixes. Their "before" figures are with values of 100 B.

**Deleting everything stopped the node for 4.3 s**, though the delete itself answered in 0.8 s. The
deleted records count towards the history that awaits sealing, and apply stops while that is over
384 MiB. A revision is sealed whole, so apply waited for all of it to reach the disk: a wait that grows
with the values, and in which clients hear no renewal. That limit bounds memory, and a deletion adds
little, since its records were in memory already. So the deletions in a revision of over 65,536
changes no longer count. Also, each shard copied and matched all 2,000,000 changes. Now the feed
passes over such a revision, history notes its lowest and highest key, a watch outside those skips
it, and a watch inside them has it read by a worker. The stall is now the delete itself: 0.7, 0.8 and
1.3 s in three runs with values of 1,000 B.

**Writes that compare the whole store took all of apply.** The bystander's put had a median of 312 ms,
and its renewal a p99 of 1,951 ms. The fair queue already counted such a write as long, but it lets
at least one through in each of four rounds. A node now starts one at a time, and pauses 0.3 s for
each million keys. The bystander's median is back to normal, and it waits for one scan at worst.

I tried to shorten the scan with a tight loop for each kind of comparison. It stayed at about 120 ms:
the cost is one cache miss for each record. The change was dropped.

**Dropping a million watches held the shards for 0.2 s**, as the table shows, since each stream's
watches were freed in one step. They now go 2,048 at a time. In two pairs of runs with a small store,
the bystander's put went from a p99 of 166 and 133 ms to 16 and 17 ms.

**Deleting everything still stopped the node for 0.9 s.** Most of that was making a tombstone for each
key and then going over all of them three more times, for the checkpointer, for history's weight and
for its bounds. Nobody on the apply thread needs them. Since `63ba079`, a revision that only deletes
one range goes to history as the removed records, and the first thread that reads it makes the
tombstones. Run side by side on a quiet machine, the bystander's worst put fell from 902 to 105 ms.
The rest is one cache miss for each record, to take it out of the quota and the hash. Sums in every
branch of the tree would remove that too, at a cost to every put; that was not built. Nor was doing the
deletion on a copy of the state, since renewals and linearizable reads would wait for it all the same.

## What still hurts

- One command is atomic on the one apply thread: about 50 ns for each key deleted or compared, and
  0.4 µs for each key deleted by a transaction that also writes something else. Shards block on the state's lock meanwhile, so they do nothing else either.
- Watches are limited for each connection, to about 50 MiB, and not for the node.
- By the code, not by a run: a read from before a large deletion loads every deleted value of its
  range, once for each worker at worst, and a stream that does watch such a deletion sizes its message on the
  shard.

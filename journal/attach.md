# One stream for an instance

> Area: serving. Status: current. Result: `Attach` joins in one round trip, and sends a third of the bytes for records like JSON and four fifths for random ones. In a blip the nodes' CPU hardly fell.

**Problem.** Between real machines, packets and bytes set the time to ready. A stock instance costs 27 round trips and 160 KB, and the quick start
saves only the round trips. A prototype had shown that views could be states, sent as differences. It had no access rules, budget, audit or resumption.

## The join

This part is superseded: a join is now [one command](one-commit-join.md).

| Option | Verdict |
|---|---|
| Fields for keys and a candidacy, as in the prototype | The libraries' rules for drains, late copies and plain keys would be written again in the server |
| The client picks the lease's id, and one entry has the grant and the puts | One commit, and a repeat is exact. But both libraries tell inherited leases from new ones by their numbering, and an edge must ask a voter about a chosen id |
| A new command in the log | One commit, but nothing could use it until every node had been upgraded. Not tried |
| **A grant, and then the client's own transaction, with -1 for the lease** | Chosen. Two commits. Rights, limits, read-only mode and the audit stream needed no new rule |

The price is a join whose answer is lost, since nobody knows its lease. A repeat could move the candidacy to the new lease and keep its place. But a late copy
of that repeat would then move a *held* lock to a lease that nobody renews. So a candidacy is named for its attempt, and the next attempt deletes it.

## Views

| Question | The prototype | Now |
|---|---|---|
| What is kept for a range? | A log of changes, never trimmed | Its present keys, in numbered slots. A deletion takes 1 or 2 bytes, and a slow reader no memory |
| Resuming | None | The keys that are not newer than the reader's revision are sent by name. It needs no history, and the reader checks each one |
| The base of the differences | The first value, for good | A present record whenever a reader begins, or a deleted secret would reach later readers. At most 1 KiB of it: a test found that resuming sent a whole unchanged value |
| Large ranges | | The view ends, and the client watches it. So one message holds any response, and nothing is paged |
| A gap in the feed | Every view fails | The topics are compared with the state |

Topics belong to a shard, so a record is encoded once on each shard that has a reader, and not once on the node. One set would need a lock on every delivery.
Encoding was 3% of the nodes' CPU in a profile with 12 shards and random values.

**A pressing change goes by itself.** At first every response brought all views to one revision. On separate machines the module's slowest starts then fell on the writes of
the global key, which took along all that each client had waiting: by count, 8,000 times about 4 KB, or 0.4 s of a voter's link. A response may now be partial.
The gain from that alone was not measured here, since loopback has no such queue.

## Measured

The drill with 4,000 instances on three nodes, which shared four cores of a very busy machine. One run each, so trust only the counts. They are for one instance, from its start to the run's end.

| Blip over 30 s | Writes | Packets | KB | All nodes, cores |
|---|---|---|---|---|
| Quick start, patient, random or JSON | 18 | 50 | 155 | 1.32 |
| `Attach`, patient, random | 14 | 42 | 123 | 1.27 to 1.37 |
| `Attach`, patient, JSON | 13 | 40 | 52 | 1.29 to 1.35 |
| `Attach`, not patient, random; JSON | 109; 123 | 231; 257 | 135; 65 | 1.5 |

| Burst, patient, JSON | Writes | Packets | KB | All ready |
|---|---|---|---|---|
| Quick start | 17 | 54 | 238 | 6.2 s |
| `Attach` | 9 | 32 | 74 | 2.4 s |

The `Attach` rows also follow each instance's own keys, as the libraries do. The quick start does not.

**The wrong guess** was that a blip's CPU would fall as the prototype's shard had. At this size it did not move. In a profile of 12,000 instances the shards had half of the CPU,
consensus 27% and apply 12%. Patience still saves the packets, and the protocol only the bytes.

## Left

- Beginning a view takes the state's lock, so starts wait while a mass expiry is applied.
- The Rust client still reads its own keys once in each TTL.
- Unlike a watch, a view that is behind does not count in `watch_lag_seconds`, and slows no writer.

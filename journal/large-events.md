# One large event and many watchers

> Area: watches. Status: current. Result: Streams share one encoded copy of a large event.

Every stream encoded its own copy of an event, and every node gets the event at once. So one put of 1 MiB to a key with thousands of watchers killed all nodes together under a memory limit. With 600 streams that do not read, a node grew by 797 MiB (`TestLargeEventIsNotCopiedForEachWatcher`).

| Option | Outcome |
|---|---|
| A cap on a shard's unsent events | A few clients that do not read would use it up, and stop everyone's watches. |
| Encode the event once and share it | The header, the id and `prev_kv` differ between watches, and it needs a cache. |
| **Send the stored record itself** | Chosen. Records are already in wire form and counted by reference. The same test grows by 5 MiB. |

With 6,000 Go connections that all read, one node grew by 2,552 MiB before and by 113 MiB after. Those are single runs on a busy machine, sampled for the 2 s after the put, and the second was a debug build.

Sharing a small record costs more than copying it, so it starts at 8 KiB. That figure was not tuned. Three other copies had to go as well:

- A revision of many small records was encoded whole up to 512 KiB. It is now 96 KiB, and then 64 KiB at a time.
- Each full socket kept up to 128 KiB in its cork. Once a shard's corks hold 8 MiB, they take 16 KiB.
- Each watch that catches up reads its own copy from the disk. A hub now swaps it for one that it has just seen.

JSON cannot be shared this way, and is [bounded](gateway.md#bounding-replies) instead. What is left is up to about 100 KiB for each stream, with no one budget over them all.

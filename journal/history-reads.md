# Reading history costs what it delivers

> Area: watches. Status: current. Result: A read of history costs about what it delivers.

## A hot key
A page was charged for all of a key's later changes in a segment before it delivered one, so past 200,000 each page had one event.
And one key was never dense, because the leaves at a range's ends were not counted. The footer has each leaf's outer keys, so it can tell
exactly which leaves hold nothing else, and a hot key is now scanned. The charge comes after the delivery. Two relatives went with it:
a scan chosen by count could pass over megabytes for each small event, and with long keys the footer was twice the size of the keys.

## Old revisions
A range's reply has the count of all its keys, whatever the limit. That is why everything was undone, and why pages needed kept listings.

| Option | Verdict |
|---|---|
| More listings, or smaller ones | Moves the cliff, and does nothing for a first page |
| Remember each list's count for its next page | The same for a first page, and still a cache to size |
| Find creations and deletions by one scan of each segment, and cache them | No change of format, but the first read scans hours of history |
| **Say in the index which changes create or delete, and sum that in the footer** | Chosen. The count is the live count less the growth since. It removed the listings |

The price is version 2 of the segment. Version 1 is counted from its items, until retention has removed it.

One node with 200,000 keys of 1 KiB, all rewritten once. One run of each build on a busy machine, so the times are the node's CPU.

| | 0.1.0 | Now |
|---|---|---|
| Three reads with `limit=1` | 2.45 s, and 581 MiB more memory | 0.02 s, and none |
| 60 readers of keys only, in pages of 500, under puts | None finished in 25 s; 27 ms a page | All finished; 0.7 ms a page |

## Cold catch-up
It delivered 53,000 events a second, one small read for each. On a busy machine the disk gave 5,500 reads of 4 KiB a second one at a time,
35,000 with 64 queued, and 1.1 GB a second in reads of 1 MiB. The rest is arithmetic, not measurement. Each of five nodes has about 140 segments with
32 MB of changes, and its clients want one change in 20, which touches three pages in four.

| Option | Roofline, five nodes on that disk | Verdict |
|---|---|---|
| More threads, or queued reads | 3.5 million reads: over 60 s | The disk's operations were the limit already |
| **Read in blocks once a segment is in demand** | 22 GB: 20 s | Chosen. No change of format, and a lone reader makes no large read until small ones have cost a quarter as much |
| Sort a segment's changes by key, or into bands of keys | 3 to 5 GB: 5 to 10 s | Not built. A wide watch would read at random or merge, and a bad sector would cost scattered revisions |

So the chosen one can at best just meet the target there, and the last is the next step if it does not.
`costs.rs` counts what it gains: of a crowd's reads, under one in 20 needs the disk.

The arithmetic held. One full-size run of `c7ad885`, without link-time optimization, on a quiet machine (steal 0.1%, seed 2477579807):
all had caught up after 20.2 s, half after 14.5 s, and the put p99 was 14.2 ms. Of the 11.1 million events owed, 9.6 million were delivered, and 491 clients were
told "compacted". All 16 checks passed.

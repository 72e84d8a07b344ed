# Reading history costs what it delivers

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

# A writer that waited for a watch on another node was four times slower

> Area: consensus. Status: current. Result: After a silence that no entry ends, everyone is told of the next commits.

**Found by** timing one client that puts on one follower, waits for the event on another, and repeats. The median was about 4 ms, against
1 ms for `12ca2795`, on five nodes with data in memory.

The leader [keeps a commit from nodes that do not wait for it](../../rounds-by-the-trip.md) while entries are close, since the next will soon
bring the news. It does not know of watches. Here the next entry waited for that news, so every second put took the whole 4 ms.

| Option | Verdict |
|---|---|
| Tell everyone while one node makes all entries | It misses two clients that answer each other from two nodes |
| Tell everyone for a fixed time after a vain silence | Steady load has chance gaps many times a second, so it would lose the saving |
| **Tell everyone of 4 entries, doubling to 256 while silences stay vain** | Kept. Each silence that pays takes one off |

`a_writer_that_waits_for_a_watch_on_another_node_is_hardly_slowed` covers both pairs of nodes.

# An edge's feed at 400,000 instances

> Area: replicas. Status: current. Result: Clients' own keys no longer bring their directories, edges share one walk of history, and a source's messages are bounded. The gains were measured on one machine.

**Problem.** In the [first run on edges](tenfold-on-edges.md), 60 edges each held all four keys of every instance, and took 11 to 13 MB/s. A follower with 15 of them sent 190 MB/s in the ramp and over 300 in the expiry. Its feed threads took a core, and waited 1 to 3.5 s a second for the state's lock. An edge's feed thread was full in the expiry.

## What was wrong, and what replaced it

| Cause | Now | Options that lost |
|---|---|---|
| A client of `Attach` follows its own three keys. Sixteen of those merged `/hosts/` and `/status/` | **Single keys never merge.** They are a layer of the coverage of their own | Undoing a merge by its share of watched changes: `/election/` is as little watched as `/status/`, and worth having. Merging keys that two clients watch: a reconnection looks like two |
| Each edge's thread walked every change, with a search in a persistent map | **One walk for each set of ranges.** It leaves the hash of each other change, in which an edge finds its single keys. Bounds lie in one array | One thread for all edges: a slow link or a read from the disk would need the same cursors inside it |
| Every look took the state's lock, and a request for a key cloned the state | **Apply publishes its bearings** with each entry. Single keys are copied out when the lock is free, or after 8 ms | Apply running the looks: it would wake each thread, and it is the bottleneck |
| Every entry and question woke a thread and sent a packet | **A busy link sends once in 0.25 ms times its source's edges,** and the source's thread sleeps in between | A fixed gap slows a calm cluster's locks |
| Most shards' rounds have one write, and each was a proposal | **Those of one message are joined,** as are its confirmations | |
| A range's keys went 30 s after its last *read*. The expiry then brought every replaced record, and the new fleet fetched all of `/services/` again | **A watch keeps its range's keys** while half of their room is free | |
| A deletion was its whole key | **Keys share their start with one of the last four.** A deletion of a key of 41 bytes takes under 27 | General compression: the values are random, and it needs a new dependency |
| An update of 256 KiB was applied under one hold of the edge's lock | **Slices of 64 changes,** whose searches miss the cache together, outside the lock | |
| Every waiter's read was passed on whole | **They are passed on until they have cost as much as their directory,** at 32 KiB each | Fetching each queue at once. This was built first. A client of `Attach` looks only when its predecessor dies, so every edge would have fetched `/election/` in the midst of the expiry. Holding only those queues gives each edge its own ranges, and ends the shared walk |
| Extended tokens were sent with all the access rules | **Only the differences,** ten times a second at the most | |

The options that lost were reasoned, except where it says otherwise. The changes were not timed apart. The price of a passed-on read is a guess.

A waiter whose own key has gone is still judged by the source, which has the history for that.

## Measured

Single runs without link-time optimization, on four cores of a machine with a load average of 60 to 130. Trust counts and ratios.

**For each start.** `drill blip --nodes 3 --edges 8 --instances 2000 --data-keys 1000 --ramp 6 --warm-up 6 --seed 1`, with the links' bytes from `ss`, over both fleets. At this size, first fetches and idle messages are much of the bytes, and no link is busy enough to be paced.

| | Stock: before | After | `Attach`: before | After |
|---|---|---|---|---|
| Reads that reached a voter | 2.0 | 0.07 | 0.05 | 0.05 |
| KB to the source; to all eight edges | 2.3; 9.7 | 2.6; 7.8 | 2.6; 16.5 | 2.9; 8.7 |
| Messages to the source; from it | 9; 11 | 11; 17 | 7; 11 | 9; 13 |
| Keys on an edge at the end | 12,000 | 5,200 | 18,000 | 4,800 |

The later figures include the edges' control links, which came in between. A check of the lease after a grant is made only for the winners of Lock and Campaign calls.

**Under the writes of a large fleet.** [The player](player.md) wrote to one voter, with 200,000 instances starting over 15 s, which is the rate of 400,000. A replica of that voter fed eight edges, which had read `/services/` and `/election/` and had no other clients. The totals are of both ramps and the expiry: 1.2 million mirrored changes, of about 3 million.

| | Before | After |
|---|---|---|
| The source's feed threads, for eight edges | 7.1 s | 4.8 s |
| An edge's feed thread, for each mirrored change | 4.6 µs | 3.0 µs |
| An edge received | 153 MB | 135 MB |
| That edge in the ramp, with four edges | | 0.2 cores and 4.2 MB/s |
| An edge that follows nothing | | 0.05 cores and 3 KB/s |

The replica's apply took 4 µs for each change in the same runs. Of an edge's feed thread, two fifths are now searches in the tree and a tenth is fresh pages. By the difference between the ramp and the expiry, a deletion takes about 1 µs. Most of the source's threads is waking and sending.

**A source is killed** under the drill's 1,000 to 2,000 instances, on five voters and four edges. The slowest linearizable read on its edge took 159, 181 and 343 ms when it was a follower, and 106 ms when it had just been made leader. None failed, and no edge fetched its keys again. Writes on their way timed out. Nothing was changed for this.

The simulator's new planted bugs are a walk that was made for other ranges, and missed changes to single keys.

## Edges that fall behind

With all of the above, 400,000 on `Attach` still had followers spend 2.7 cores on 20 edges each. Their profile showed history's segments, searches among single keys, and the freeing of snapshots. History keeps 64 MiB in memory, which is a fifth of a second of the expiry. An edge that was further behind read the disk for itself alone, with every replaced record, because the shared walks were short and its single keys were fetched from history's memory. It also took a snapshot at each step, for keys that it could not yet send.

Now a source keeps 128 MiB of walks, a late edge reads only its own keys' changes from the disk, and it leaves the state alone until it has caught up. The gain was not measured. An edge whose ranges no other edge of its source shares still walks the disk.

## What is left

| Step | Why |
|---|---|
| Undo a merge of ranges | Agents that each watch their host's prefix make an edge take all of `/hosts/` |
| Wait for Lock and Campaign on the edge | Each is a call on the source, and all of them start again when that dies |
| Answer RangeStream from the mirror | Its later pages need keys and history that an edge may drop meanwhile |
| Send a large range without a snapshot | While many edges fetch `/services/` after a power cut, apply often copies the pages that it changes |
| Let a view of `Attach` wait for its keys | After 1 s it ends, and its client asks again. An edge that is behind gets no keys, and one run of 400,000 had 397 such ends |
| Bound the single keys of all of a source's edges together | Each edge may cost it [130 MB](bugs/replicas/missing-keys-filled-a-small-edge.md), and more for watches |
| Send a revision of over 96 MiB in parts | Known issue edge-4 |

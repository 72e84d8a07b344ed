# History's threads, larger chunks, and a larger expiry window

> Area: watches. Status: current. Result: History gets threads of its own, and the expiry window grows with the fleet.

In the expiry of a million instances, history gets 1.7 million changes a second at about 1.4 µs each, and it had one thread. The expiry window was 17 ms of the lease clock.

**Together these changes took the expiry from 12 to 14 s late to about 10 s, in two runs each, which noise could explain. The target is 1 s.** Apply was full in every run, so history was not yet the limit, and its threads showed no gain in time.

## Each by itself

`player --instances 1000000 --voters 1 --cores-per-voter 8` at `3810cd1b`, without link-time optimization, with a patch that turned each change off. Three ran side by side on a quiet machine of 32 cores.
Every run passed its checks. Each figure is one run, and equal settings differed by up to 2 s.

| Without | Expiry late | Ready p99 | Busiest second of the `history` thread |
|---|---|---|---|
| Nothing | 10.3, 10.5 s | 0.59, 0.52 s | 0.58, 0.63 of a core |
| The larger window | 10.1 s | 0.35 s | 0.58 |
| Larger chunks, and prefetching in `append` | 12.1 s | 0.91 s | 0.59 |
| Threads that index and free | 10.1 s | 0.53 s | 0.76 |
| Two seals at once | 13.5 s | 0.82 s | 0.52 |
| Both of the last two | 8.9 s | 0.39 s | 0.83 |
| All four | 13.9, 12.1 s | 0.54, 0.39 s | 0.72, 0.72 |

The run without both kinds of thread was the best, and the one without pairs nearly the worst, so those rows are noise. The three runs without larger chunks were all 12 s late or more, which is the only sign of a gain.

The threads are kept for their headroom. Over a blip, sealing took 9 s of CPU, indexing 2.2 s and freeing 1.4 s. On one thread that was already 0.8 of a core while the expiry ran at a fifth of real time.
At 40,000 on four cores, two alternate pairs had a ready p99 of 14 to 15 ms with the changes and 16 ms without, and history took 0.05 s more CPU in 15 s.
A node with under four cores keeps the one thread. The window is kept for separate machines, where a commit takes longer than in memory. That has not been measured. It is unchanged up to 200,000 leases.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| A chunk holds 2 ms of changes, from 64 to 1,024 | Always 1,024 | Readers scan the chunk that is being filled. Under 64,000 changes a second nothing changes |
| The window follows the most leases since the expiry came into sight | The present count | That falls to a quarter during the expiry |
| A pair is sealed only with two segments due, room on the disk, and no values loading | A pool of sealers | The single seal keeps all the rules for full disks and stubs |
| The node gives storage a function that runs two jobs | Threads in storage | The simulator runs the later seal first, so its crashes leave the later file alone |

## Matching once for a node: not built

Every shard matches every change, which had been reckoned at 0.35 µs. In `cargo bench -p tidewater-node` at 400,000, two shards took 1.53 s of CPU for about 2.5 million changes each.
By `perf`, over a third of that is the benchmark's own polling, and a third is reading the feed and looking keys up. The rest keeps the changes that matched, which each shard must do anyway.

So sharing could save about 0.1 µs for each change and shard, or 0.07 of a core during the expiry. And a shared result is wrong for a shard that has added a watch since, which in a blip each does every few tens of milliseconds.

## Memory, and the leader's link

With three voters and `--data-value-bytes 1024`, which is 2 GB, the largest voter's peak was 3.9 GiB at 400,000 and **6.5 GiB at a million.** That leaves out its files, which were in memory, and a front end.
The run at a million had a ready p99 of 5.3 s, was 23 s late, and left 86,970 background puts unacknowledged. It was the machine's first, and the host withheld 29 s of CPU. The cause was not traced.

The log is 25 MB/s at 400,000 and 62 MB/s at a million, so a leader of five sends 100 and 250 MB/s. A real one has sent 135 MB/s with under 2 ms of queue ([tenfold.md](tenfold.md)). One machine cannot test more, and nothing was changed.

# Edges: a mirror of what clients use

> Area: replicas. Status: current. Result: An edge serves the whole API from one ordered link to a voter, and keeps the promises under faults. [edge-feed.md](edge-feed.md) has since changed its merging and its costs, and [edges-under-load.md](edges-under-load.md) its health and its choice of a source.

**Problem.** At 400,000 instances a replica used 2.2 to 2.6 cores and 150 MB/s of disk for its copy before it had many clients. Slow machines fell behind, and took the tiers below them along ([tenfold.md](tenfold.md)). Most of those writes are to keys that no client follows.

The target is 30 edges under four followers. There are 83,000 changes a second in the ramp, and 680,000 in the mass expiry. [backend-interface.md](backend-interface.md) has the seam.

## Decisions

The options that lost were reasoned, and not built.

| Question | Chosen | Lost, because |
|---|---|---|
| How does an edge know that it has what an answer covers? | **One ordered link.** The source holds each answer until it has sent all that its state then had | Revisions in answers: the access rules and the lease clock have none |
| What does a watch need? | **Only its range's changes,** each with the record that it replaced. Keys are a second level, for reads | Keys for every followed range: a watch on everything would pin the whole store, and no limit on memory could hold |
| How do a range's keys come? | **In pieces of 256 KiB,** each as of the feed's revision, and live from then on | A snapshot: the source keeps old values meanwhile, and the edge must stage it beside later changes |
| A watch from before its range was covered | **Pages from the source,** where a node reads its disk. `History` knows since when it has each range | Filling the past in: history only appends |
| The source lacks the changes since the edge's revision | **Drop all keys, and jump.** Watches fetch the gap by pages, so "compacted" is always the source's word | Ending all streams: a shard can miss a brief change of health |
| A range is dropped between the choice to read here and the read | **`State` refuses,** and the client tries again | Pins for reads: memory could then not be freed at once |
| The source's work | **A cursor and a thread for each edge.** A change costs one look-up in a few intervals, and a copy of its wire form | One stream for all: each edge would get every edge's ranges |
| Lock, Campaign and operators' calls | **The source's own handlers,** each on a connection without a socket, with a window of 32 KiB | gRPC between them: all of an edge's clients would share one connection's limits and one shard |
| The door | **A lane of the peer port,** with a peer's checks | The client port with a special role: one mistake in the rules would let a client speak for anyone |
| Grace when an edge dies | **Its source counts it like a replica,** and lists it in the topology as one | A lease for each edge delays leaders by up to a TTL |

**Merging.** A directory is taken whole once 16 distinct children have been asked for. Counting all requests below it would fail: the root has the most, and would bring every change. The source refuses a merge whose keys seem not to fit.

**Late writes.** The edge dates each question by the last clock that its source sent, which can only make it seem older. So the node's rule for writes of over 7 s holds across the link, without synchronized clocks.

## Measured

Single runs without link-time optimization, on three cores of a machine with a load average near 100. Trust counts and ratios.

| One voter takes 20,000 writes a second | Cores | Bytes received a second |
|---|---|---|
| A replica without clients | 0.33 | 6,600,000 |
| An edge without clients | **0.028** | **3,900** |

That edge was ready 40 ms after its start. Its feed is about 50 short messages a second, whatever is written.

| At 26,000 puts of 256 B a second, all to held keys | For each change, beyond the idle cost |
|---|---|
| The source's thread for that edge | 0.8 µs |
| The edge's feed thread; its history thread | 3.0 µs; 0.4 µs |

Half of the mass expiry is under `/services/` and `/election/`. At these costs it would fill an edge's feed thread, and take two cores of a follower with eight edges. Deletions may be cheaper, and were not timed.

The drill's `blip` and `failover` passed all 15 checks with 1,500 instances behind three and five edges. In the blip, with 5,000 puts a second, an edge took 0.20 cores and 75 MiB, and a replica 0.29 cores and 216 to 268 MiB. All were short of CPU, so the times say nothing.

The simulator passed 1,000 seeds, with 3,089 jumps, 15,219 compacted watches and 13,528 writes of unknown outcome.

## What went wrong

- **Edges piled up on the leader,** which is the first node to serve. They now move to a follower, or to one with two edges fewer, once their writes are answered.
- **The room for replies was a quarter of the edge's budget.** With 4 MiB, the recorded check could not make its last read. It now has a floor of 16 MiB.
- **Commands missed edges,** until they were in the topology. Then `limit list` refused the source's header on a relayed reply.
- **A grant could outlive its lease on a slow link.** The edge now checks the lease again, which costs a round trip.
- **Two limits were missing, and each stopped an edge:** on [a watch's bounds](bugs/replicas/long-watch-keys-stopped-an-edge.md), and on [an update](bugs/replicas/large-deletion-stopped-edges.md). Both made a frame too long, with which every new link began again.
- **[Waiters were lost with their source](bugs/replicas/edge-lost-its-waiters.md),** and undelivered grants kept their keys.

## What is left

| Step | Why |
|---|---|
| Keep a waiter's place in a move by choice | Its old source withdraws it. So an edge that has one stays, even on the leader, unless its source is 0.5 s behind |
| Put the edge in the main simulator | Its own world has no consensus, leases or front end |

[edge-feed.md](edge-feed.md#what-is-left) has what is left of the feed, and [tenfold-on-edges.md](tenfold-on-edges.md) the runs of 400,000.

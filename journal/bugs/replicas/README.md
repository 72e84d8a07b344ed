# Replicas and sites: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A cut-off replica took new clients for 3 s](cut-off-replica-took-clients.md) | A replica is out of reach once no read has been confirmed for 0.7 s, and its source has not answered or is out of reach too | current |
| [A replica nine hops down was ready and could not write](deep-replica.md) | A source that is already eight tiers down counts as failed, as one in a loop does, and is not moved to | current |
| [An edge that was between two sources sent clients away](edge-between-sources-shed.md) | An edge is out of reach only while its control links bring no word from a source that serves | current |
| [An edge lost its waiters with its source, and left undelivered grants behind](edge-lost-its-waiters.md) | A waiting Lock or Campaign call resumes on the next source, and the source withdraws a grant that the edge says it cannot deliver | current |
| [An edge's count of reads could overflow in its source's consensus thread](edge-overflowed-a-count-of-reads.md) | The source caps the count. Only builds with overflow checks stopped | current |
| [A guest on a slow path was never moved while the followers had queues](guest-on-a-slow-path.md) | A follower takes a replica that has kept asking | current |
| [Deleting a large prefix stopped the edges that watched it](large-deletion-stopped-edges.md) | The limits on an update now hold for history in memory, as they did for history on disk | current |
| [A replica never served again after a second link in its name](link-that-lost-its-slot.md) | When a slot's link closes, so do the links that it ousted | current |
| [Watches on long keys stopped an edge for good](long-watch-keys-stopped-an-edge.md) | An edge follows a slightly wider range whose bounds have at most 512 bytes each | current |
| [Reads of missing keys took an edge far past its memory setting](missing-keys-filled-a-small-edge.md) | The number of keys and ranges that an edge follows for reads now grows with its setting | current |
| [Replicas that stayed behind stopped holding the lease clock](outrun-replicas-stopped-counting.md) | After those 20 s, a node that had clients counts as 2 s behind while it still applies entries and clients still connect to it | current |
| [A replica without sources reported a leader, and ignored a successor](replica-kept-its-leader.md) | One that does not serve, and that no leader has confirmed for two election timeouts, reports no leader in its metric and its status, and looks for a successor | current |
| [A replica kept leaving the only source that took its writes](replica-left-its-only-source.md) | The replica remembers such sources | current |
| [Replicas kept slow sources, hid slow links, and made overload worse](replicas-misjudged.md) | A replica leaves a source on which it gains no ground | current |
| [Replicas that were seeded from one folder shared an id](replicas-shared-an-id.md) | A replica on a copied folder draws a new id | current |
| [Replicas that were all behind sent their clients to each other](replicas-shed-together.md) | Open: the fix broke a promise about watches, and was undone | current |
| [Edges held a source's start against it](restarted-source-was-shunned.md) | A source's lag counts only once it has served on that link | current |
| [`kick`, `top` and `locks` left out a silent replica](silent-replica-left-out.md) | Each node remembers for ten minutes the replicas that have left its roster, and the commands ask those too | current |

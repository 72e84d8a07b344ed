# A slow voter's own lag must not stop its clients' writes

> Area: overload. Status: current. Result: Beside a large fleet, credit comes back once the leader has applied a write. A follower 1.5 s behind acknowledged 40,000 of 40,000 puts, and 2,896 before.

## The problem

In [failovers of 400,000](tenfold-on-edges.md), 3 to 25% of the background puts failed. One connection brings each voter 7,500 of them a second.
The voters' samples show three limits, each of which follows the node's own apply:

| Limit | In the samples |
|---|---|
| A shard has 1,024 writes out | At a lag of 0.3 to 0.5 s that is 2,000 to 3,400 a second. One follower had 271 KB out of a window of 488 KB, while 9,400 calls waited |
| The window halves beyond 0.8 s | It fell to 10 to 100 KB on followers that lagged by over 1 s |
| Half of the budget and the rate follows what a node has lately written | So a node that was held back kept a small share: 1.7 to 3 MB/s of the 4 that it needed, for 4 s after its lag had gone |

Holding those writes back cured nothing. They were a tenth of what the follower had to apply, and the leader lagged by 0.2 s at most.

**It was no regression.** In the run that passed at `7a3c1338`, one follower also had 8,000 to 10,000 calls waiting, for 6 s. On the later build it was 8 s, and the drill fails puts once 50,000 are unanswered.

## What ships

The leader's grant names its own lag. A follower adds the age of its oldest uncommitted batch. Any write that is older than the sum has been committed, and applied by the leader, so it stands in no queue that the nodes share. Its credit comes back then, and the window is judged by that time.
A shard may also have 1,024 writes out for each 100,000 leases, up to 5,120. Replies still wait for the node's own apply, and nothing about leases changes.

| Bound | Why |
|---|---|
| Only beside more than 100,000 leases | A smaller fleet makes no node lag. There a lag means a flood, perhaps the node's own |
| Only while at most half of the bytes that wait for its apply are its own | Otherwise [a flood takes the node out of service](bugs/overload/a-flood-on-early-credit.md) |
| After 100 ms at the soonest | A flood adds at most ten windows a second to a node that lags |
| At most 16 MiB for a node | Memory. It is 4 s of those puts |

Edges are unchanged, since they leave a source that lags. So is a follower of a leader of 0.5.0, which names no lag.

## Measured

**A model** in `flow/src/credit/tests.rs` plays one voter's credit and share against three sampled courses of lag, for 13 s and 97,500 puts. Refusals, with the leader 0.2 s behind:

| The follower's lag | Before | More writes for a shard | Early credit | Both |
|---|---|---|---|---|
| Up to 0.7 s, for 6 s. The real voter refused about 16,000 | 19,727 | 10,167 | 4,215 | 0 |
| 0.4 to 1.3 s | 65,887 | 62,495 | 28,845 | 0 |
| 0.9 to 3.1 s | 80,308 | 78,604 | 29,892 | 0 |

With the leader 0.1 s behind or less, early credit alone leaves none.

**Real processes:** three voters with assertions, 110,000 leases, and one follower that applies each entry 1.5 s late, by [a patch](patches/slow-apply.patch). etcd's Go client sent it 4,000 puts a second for 10 s, each with 10 s to finish. One run each, on a busy machine.

| | Acknowledged | p50; p99 | Its window |
|---|---|---|---|
| Without early credit | 2,896 of 40,000 | 3.5; 8.5 s | 32 KiB |
| With it | 40,000 | 1.7; 3.8 s | 2 MiB |

At 0.7 s of lag, 12,319 were acknowledged without early credit and all with it.

Those runs came before the bound on a node's own part of its backlog, and a sole writer now gets no credit early. With that bound, and as many puts through each of the other voters, the follower 1.5 s behind acknowledged all of 39,979.

A flood went through the same follower while the leader was killed, while the other two voters were paused for 4 s, and under a leader of 0.5.0. No credit was in use afterwards, and no session was lost.

## At 400,000, and the share of the rate

**With that change a failover with `Attach` passed all 16 checks,** though one follower lost half of its CPU and lagged by up to 2.2 s. One with the stock start failed 1.2% of the puts, on voters of which two lost a quarter of their CPU. No follower queued. But the new leader kept 7,000 to 9,000 calls for 7 s, mostly with no lag, until the rate was lifted.

The rate was at its floor of 94 MB/s, and the cluster wrote about 57. Each voter's share was 4.1 to 4.7 MB/s, which is just what its clients wrote, so a backlog never drained. The edges held 77 MB/s and used about half.
A share grows only while the part that follows demand is more than all nodes write, and that part is half, or 47 MB/s. [Three quarters](patches/three-quarters-by-demand.patch) was tried. A voter's share in MB/s, period by period, counted:

| Divided equally | From 4.1 | From 2.0 |
|---|---|---|
| Half | 4.3, 4.5, 4.5, 4.5 | 2.6, 3.1, 3.5, 3.8 |
| A quarter | 5.5, 7.2, 8.5, 10.4 | 3.0, 4.3, 5.9, 7.2 |

That was never run at 400,000. A higher floor would have done too, but would let a flood lengthen the replay after a power cut.

**It stays at half.** Beside a flood, three quarters leaves a node that begins to write more only a quarter of an equal share. The manual of 0.5.0 promises half, and real processes showed the loss.

Three voters and twelve edges shared eight cores of a busy machine. Every node had a quiet client, with 60 puts and 5 renewals a second. Two voters and three edges were flooded with values of 256 KiB, so the leader set a rate.
After 6 s of that, a service on another edge began to put 5 MB a second, and 2,000 instances each took a lease and put a key on yet another. Each cell has two runs, in ms.

| Divided equally | The service's p50 | Its slowest | The starts' p50 | A quiet edge's window |
|---|---|---|---|---|
| Half (`9e1f69f9`, then this code) | 64, 65 | 1,027, 420 | 445, 456 | 559 KB |
| A quarter | 854, 1,286 | 1,520, 2,030 | 798, 953 | 284 KB |
| Whichever gives the node more | 591, 367 | 1,245, 813 | 938, 425 | 559 KB |

No quiet put or renewal failed in any run, but a write is refused once it has waited 2 s. The third form keeps the window and restores only part of the rest. Its shares can also add up to a quarter more than the whole.

## Options that lost

All were reasoned.

| Option | Why not |
|---|---|
| Return credit at the commit | A flood would outrun every node's apply |
| Multiply the window by the lag | It opens all at once, and many nodes' windows together exceed the leader's queue |
| Measure demand as the credit in use | The share grows by about half in a second, and an expiry lasts four |
| Count what waits as demand | A flood would take the whole proportional half from busy, honest nodes |
| Refuse sooner, so that clients try another node | etcd's clients do not repeat a put |

## Left

- The puts that used to fail now reach every voter's apply, so a follower that was full will lag a little more, and the expiry may be later.
- A connection has 10,000 calls at most, so one that writes 7,500 a second still queues at its client beyond a lag of 1.3 s.
- A voter whose share of the rate is just what its clients write drains a backlog only when the rate is lifted. That failed the 1.2% above. Lending out only the rate that nobody uses might cure it at no cost beside a flood, and is untried.
- In one run no voter lagged, and puts still queued. A voter that had lost a quarter of its CPU was late with its checkpoints, and the leader set a rate. Its floor follows the number of leases, which is still small early in a first start.

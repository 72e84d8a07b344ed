# The Go module

> Area: clients. Status: current. Result: `Join` takes three round trips on one connection, in place of 27 on five.

## The problem

With etcd's client an instance makes 27 round trips over up to five connections, and a service needs about 100 lines to register,
discover and stand. That client also counts a TTL from the reply, and can tell a lapsed candidate that it won. The options below were reasoned
and counted, not benchmarked, except where a run is named.

## Not a wrapper around clientv3's client

It sends one watch creation at a time, dials every endpoint, and reads no retry hint. Those are the three things to change, so the module has its own
connection, and borrows only the types: `clientv3.KV` is built over it. gRPC is handed one socket that is already connected, and makes no choices. Its windows are
fixed, which also stops the ping that follows each reply.

## One commit, not two

The first plan put the keys in the second round trip and campaigned in the third. Nothing orders them, so they share one transaction, which also reads the
predecessor before it puts the claim. The third trip only starts watches from the past, so nobody waits for it.

## One confirmation for all views

| Option | Exchanges a second at 40,000 | Why not |
|---|---|---|
| Each view, three times in 10 s | 480,000 | Too many |
| A renewal's revision as the read | 8,000 | It is linearizable only on Tidewater, so the client would have to tell the servers apart |
| **One read and one progress request, a little over twice in 10 s** | About 17,000 | Chosen |

Locally, 2,600 instances on three nodes cost the nodes 141 s of CPU with confirmations and 139 s without, and 166 s with etcd's client (one run each, side by side on a crowded machine).

Reading etcd's source showed a trap that no test had: it answers no progress request while any watch on the stream starts past its revision. The watch on an instance's own
keys does just that until something else is written, so on an idle etcd every view went stale. Starting all such watches a revision early would echo four events to every instance. They
are instead made again, a revision early, only when a confirmation finds that the store has not moved.

## Make before break

Leaving a node after 1 s of silence is what made [a storm feed itself](two-cut-off.md). But staying for 2 s costs a short TTL most of its margin. So the client dials after 0.8 s, and moves
only if the other node greets it while the first is still silent. The greeting is admission, so nobody moves to a node without room. Any byte counts as life, not just the probe's
answer, which may be behind a long list. Patience doubles with each search. In the test of a paused node, the client moved after 0.75 and 0.90 s.

Two mistakes were found by reading the tests for races. A silent node's connection was closed at once, so a shard that stalled for a second turned writes in flight into unknown
outcomes; they now get 5 s. And a search for a less busy node was made once, so a client whose search failed sat out the whole hint.

With 40,000 instances on separate machines and the leader frozen for good, no session was lost, but those due in the last 4 s took 10 s. The four nodes
that were left were full and sent clients away, and each such client dialled the frozen node again. So a node that has lost a race is now dialled last, and a round
takes in nodes whose hints have run out. Ready p99 went from 6.1 to 3.0 s (one run each).

The third dial first came 1.6 s after the second, on the argument that a node greets within 1.8 s. That forgot the line for handshakes. When the store started 30 s after the fleet, 40,000
instances held 97,000 connections, which is every node's limit, and 22,000 were closed under their clients. All were ready after 23 s, with no session lost. Head starts now grow fourfold, and
once more for a node that was refusing connections a moment ago, since that one is not paused.

The next run, with a newer server too, stayed under the limit but took 45 s. A node sends away a new client that checks its health, and means it to stay away. The hint binds only that node, so each
client went round the others: 129,000 connections were closed, and the nodes' cores went on handshakes. A client that has had one hint, or saw the store come up, now probes with a call that does not ask to be
sent away. That change has had no run at full size.

## A grant is one unbroken hold

A Go context cannot be uncancelled, and that is the right model: doubt ends a grant for good, and `Lead` or `Resume` hands out the next. An instance that stood again by itself after
losing its session could win with nobody listening, and block the election. So it stands again only inside `Lead`.

## The file is not a point to resume from

Resuming from it would save a list's bytes in a start, but in a blip every instance has a new id, so the delta is 87% of the list. It would also need proof that the
history is the same. Listing afresh needs none.

## The resolver

Leases run out one by one over a third of a TTL, so a guard that compares each list with the last never fires. It counts all that vanished within a minute.

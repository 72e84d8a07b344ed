# A blip with real Go clients

The drill imitates etcd's Go client with one connection for each instance. The real client connects
to every endpoint and sends each call to the next node, and it gives a session up by its own clock.
`tests/go/cmd/gofleet` checks that the imitation hides nothing: 10,000 `clientv3` 3.7.5 clients in 10
processes, 50,000 connections, against five nodes of 3 cores, with 750 background puts a second and
no data loaded. The clients have the other 17 cores.

These are all the full runs, each on a later build than the one before. Builds and other tests kept
the machine's 32 cores busy throughout, the nodes' cores included. Times are in milliseconds, and
are for the fleet that starts after the blip.

| Run | Load average at the start | Sessions lost | Elections | Ready p50 | Ready p99 | Leadership lag | Put p99 | Generator lag p99 | CPU seconds, clients / nodes |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 54 | 0 | 0 | 127 | 1,755 | 365 | 223 | 17 | |
| 2 | | 0 | 0 | 53 | 649 | 256 | 130 | 19 | 392 / 266 |
| 3 | 120 | 0 | 0 | 36 | 285 | 184 | 12 | 13 | 418 / 284 |
| 4, at `ce6db70` | 94 | 0 | 0 | 153 | 1,503 | 261 | 23 | 101 | 332 / 260 |

Every instance got ready, no call failed, and no session was lost, before the blip or after it. The
nodes needed no change for that.

**Time to ready is not a measure of the nodes here**, and it is far from the drill's target of 50 ms.
The clients use more CPU than the cluster, and a thousand instances share one process and its garbage
collector. In run 2 the machine was 1% idle, and compilers had over a quarter of the samples on one
node's cores; the node's own profile was flat. In run 4 the clients' timers fired up to 778 ms late,
while the puts of a separate process kept a p99 of 23 ms. The first fleet of that run, with no blip
behind it, had a p99 of 3,991 ms. A figure for real clients needs a quiet machine, or several.

Leadership lag counts from one TTL after the kill, when the last dead session may expire. About
150 ms of it is the slack that every lease is given.

`Campaign` does not say when it has entered the election, so an interceptor notes the client's first
transaction. A session counts as lost if its client says so, or if its keys are missing at the end.

## What the imitation hid

grpc-go measures the link with a ping whenever data arrives and none is outstanding. The drill's
client does not. So for a real client every reply and every delivery cost the node a read and a second
write, which no drill showed. I found it by reading the client's `handleData`.

The client acts on the answer only when 43 KB or more arrived in one round trip, and never times it out.
While the answer is withheld it sends no further probe. So a node withholds it until it has sent
32 KiB, or writes again after 2 s. Only that ping's fixed payload is treated so, and only where h2 has
just flushed, since anywhere else the same 17 bytes could be part of a value.

One run each of 10,000 clients, with the nodes' cores to themselves and 11 for the clients:

| | Nodes' CPU | Clients' CPU | Ready p50 | Ready p99 | Sessions lost |
|---|---|---|---|---|---|
| Answered at once (`a6b83f7`) | 176 s | 250 s | 13.7 ms | 79 ms | 0 |
| Withheld (`df7a6c5`) | 156 s | 228 s | 13.5 ms | 76 ms | 0 |

I had expected a third. At this size half of the nodes' CPU is rounds of consensus, which do not change.

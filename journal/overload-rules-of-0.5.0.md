# The overload rules of 0.5.0

> Area: overload. Status: superseded. Result: Every threshold of admission, event delay, shedding, credit and memory, as released. [One window](one-window.md) and [placement](placement.md) have replaced those of admission and shedding.

[Overload](../docs/overload.md) is the short account. These are the rules of `25792395` in full.

## Signals

A queue's *standing delay* is the least wait over 50 ms, beyond that path's own quickest. So a burst, a long path and a slow
disk are not taken for load. There are three queues: the link, as pings to peers show it; the shard; and apply, beyond 250 ms.

**A path that grows** counts as a queue for a minute or two, and one that jitters for as long as it does. A full queue that drops packets
shows the same level delay, so the node cannot tell them apart. Starts are slower meanwhile, and events up to 3 s late.

| When | Events are held for | New clients |
|---|---|---|
| There is room | No time | The window grows as needed |
| Clients are starting | 160 ms, or less for just a few | |
| The shard is busy 75 to 100% of the time | 0 to 1 s, except on single keys | |
| 3 to 20 ms stands on the link | 0 to 3 s | |
| Over 20 ms stands in any queue | | The window shrinks, to 8 on each shard. Greetings come late |
| Over 3 ms has stood on the link in the last 2 s, and over 5% of the packets to starting clients are repeats | | The window shrinks, to 1 on each shard, and regrows slowly for 15 s |

**The hold.** Socket writes are most of the cost, so a connection's events wait to share one, or leave with a renewal's
answer. An event on a single key takes the others along. One that hardly anyone else watches, such as a lock's release, is
never held. In each hold, 128 deliveries need not wait, and another 128 to connections with at most four watches, so monitors
stay current beside a fleet. On a full shard events are later than the hold, and each write carries more. It still writes to
1,000 connections a second, in passes of up to 64 ms.

**The window** limits the clients that are starting: first instances that began on another node, then the oldest connection.
Each has its place until it has asked for nothing for 100 ms and twice the link's queue, or for 2 s. On a full link, one that awaits a lost packet is not quiet.
One that made a call in that time waits again only for [long lists](../docs/overload.md#long-lists). After a pass of over 20 ms, only 8 places are open.
A shard that is under half busy with a line before it, as after an election or a start, adds 32 places every 20 ms, up to 256. It does so once 32 starts have finished with no queue, and the link has had none for 2 s.

**The greeting.** etcd's Go client dials every endpoint, and sends each call to the next node that has sent its HTTP/2
settings. A node sends those only when it admits the connection, so the first node with room starts the instance. A slow node
greets late by what a start would lose there. One that is starting or far behind greets nobody, and after 2 s of that, unless
it leads, it sends GOAWAY to those that it has greeted. One that has served and then lost its leader still greets. It answers
[serializable reads](../docs/guarantees.md#reads-without-a-majority) and refuses the rest, which sends sessions and watches to the next node.

A node that is serving greets a client after 1.8 s anyway, since it may bring a session from a failed node. It also greets one that calls without waiting.
Until they are admitted, only their renewals, logins and health checks are answered. Their other calls wait at the connection's
place in line, which a repeated call keeps. If that line is over 1 s long on a full link or a lagging node, a new client that
checks health as it waits is refused and disconnected, with a time to come back of up to 20 s. A replica also [passes clients on](../docs/overload.md#a-sick-node) to shorter lines.

A voter whose [links are much worse than another's](../docs/internals/consensus.md#replacing-a-leader) greets after 1.8 s. It also ends each
stream of renewals with Unavailable just after an answer, so that the session has a whole TTL in which to move. If the session comes back on a new connection within 10 s, that is admitted at once. While over 250 ms
stands on its link, it refuses a call that has waited 1 s in line, which keeps the connection's place, and a new client that checks health
as it waits is sent away at once, for 1 s. A [slow replica](../docs/overload.md#a-sick-node) does the same.

**Handshakes.** Addresses take turns, so a host that floods a node waits behind itself. A line that is falling behind gets
twice the turns. Once its oldest has waited 1 s, it gets the usual number, and the newest goes first. That takes 2 s while a quarter of the handshakes bring instances from other nodes. In a flood from very many addresses, most handshakes lead to no request. A client that is passed over is then disconnected after 2 s, and dials again. Otherwise it waits for up to 10 s.

A node that keeps up never stops admitting. It cannot put renewals off, so size a cluster for the nodes that are left after a failure. It
cannot see a queue near its clients, or packets that are lost only on the way to them. A lone node has no peers to time.

## Long lists

A node begins only as many lists as it can finish soon, so that none is finished after its caller has given up. It has two lines for them.

| Line | For | May be under way | Metric |
|---|---|---|---|
| Workers | Reads of over 1,024 keys, or at an old revision | As many as finished in about the last 0.6 s: 2 to 64 for each worker | `catch_up_backlog` |
| Link | Replies of 16 KiB or more to Range, RangeStream and read-only Txn | The bytes that left in that time, and at least 2 MiB. No reply counts as over 1 MiB | `long_replies_waiting` |

Connections take turns, longest wait first. A call is refused with a hint once it has waited for half of the time that it had left. Its connection
keeps its place for the next call with about as much time. A gRPC call with no deadline is never refused here, and a JSON call is after 2.5 s.
A read takes its snapshot when its turn comes, so it holds no old values while it waits. A read inside a transaction that writes waits for neither turn.
While four long replies share a connection, another begins only when the connection has nothing waiting to leave.

A reply is under way until its client's machine has acknowledged it, or it waits for its client to read. So slow readers keep no places.
One that takes over 250 ms gives up its place too, since its client may be far away. That limit is 5 s while a queue stands on the link, and from
when a client abandons a slow reply until the line has been empty for 2 s. In that second case alone, there are three further lines, each with at least 1 MiB under way. One is for replies under a quarter of the size of those abandoned, and one for addresses that have had no slow reply for a minute. The third is for connections whose last long reply was quick, or whose round trip is under a quarter of a slow one's. Replies that wait in a proxy look like slow readers, and are not limited.

## A node that cannot serve

A node sends clients elsewhere as soon as its [health](../docs/internals/consensus.md#health) shows that it cannot answer promptly. An ordinary election causes none of this.

| The node | After | Sends away |
|---|---|---|
| Hears no majority | 0.5 s | Clients that are starting. The whole cluster may be down |
| Is a replica, and has lost every source | 0.7 s | Clients that are starting |
| Is answered over 400 ms late by a majority, while another voter is not | 0.5 s; about 1 s | Those that are starting; all |
| Has no read confirmed, while other voters do | 1.3 s | All |

| | While it has a leader | Without one |
|---|---|---|
| Greetings | Come after 1.8 s | Come after 0.2 s |
| A new client's calls | Are refused for 1 s, and then served | Are refused, except serializable reads |
| Calls in flight | End once, if the client is starting | End once |
| A stream of renewals | Ends just after an answer | Ends once, when a renewal waits or all are sent away |
| Watches | End once, if the client is starting or its session has left | End once, with the start or the session |

A write that may have been proposed ends with `request timed out`, never with the refusal. A login is refused and never times out, since etcd's Go client would end its watches on that. Streams end with Unavailable, and the connection stays open.
A stream that requires a leader is ended only when all are sent away. A client is *starting* if it has a place in the window or in line, or connected in the last 2 s, and has at most 32 calls in flight.

etcd's Go client logs in before each stream, which [can send every stream to the same node](bugs/overload/login-steered-streams.md). So a node without a leader that gets such a stream also sends GOAWAY, and then keeps that address waiting for its greeting for up to 4 s.

A connection's first eight refusals, or `no leader` errors, come at once with a retry hint, on which Tidewater's clients move. Each shard tells at most 500 connections a second so, and moves at most 2,000 running clients a second that are not waiting for it.

**A client with no other node is served** if the node can: at once if it waited for the greeting, and otherwise after 1 s on the same connection. Of those that dial anew after each refusal, one in 50 is served. If they check health first, one is every 2 s on each shard.

All but the late greeting applies only to Go's clients and the Rust client, which try another node by themselves. Other libraries' calls wait until the node stops serving, after 3 s.

## Write credit

A write waits in one place, its shard's fair queue, and leaves on credit that comes back when it has been
applied. It weighs its bytes, 256 more, 4 for each key that it compares, and up to 16 MiB of the values that `ignore_value` keeps. The leader counts the nodes,
replicas included, and each gets an equal share of 16 MiB, at most 2 MiB. Above 400,000 leases the 16 MiB grow in proportion, up to 24 MiB. A node that has written 16 KiB a second for half a second shares only with
the others that do, counting no fewer than the voters. If they are more, half of the credit is divided equally, and half by what each wrote about a second ago.
The credit, an eighth more and two
writes for each node are all that can stand ahead of a renewal.

A shard has at most 1,024 writes out on the window, since a renewal waits behind their answers.
A node halves its window, down to 1/64 of its share, while its quickest write takes 200 ms more than its
baseline. If that does not help, it raises the baseline. While a healthy voter seals history or writes checkpoints too slowly,
the leader also grants a rate. That is shared in the same way. The metrics are `write_window_bytes`, `write_credit_used_bytes`,
`write_rate_limit_bytes` and `write_baseline_seconds`.

## Repeated renewals

Clients repeat a renewal every 500 ms until it is answered. If each repeat were logged, nodes that lag would multiply every node's work.
So while a shard's rounds take over 300 ms, it leaves a lease out of a round if an earlier renewal's [slack](../docs/guarantees.md#p7-leases-never-expire-early)
should outlast that round. Once the round has been applied, the shard looks the lease up. It answers if the lease is gone, or ends at least a TTL and 150 ms after the round's entry, and otherwise logs the renewal after all.
A lease that is still being repeated after its first answer gets twice the slack. `tidewater_renewals_looked_up_total` counts the renewals that were not logged.

## Memory

Every buffer that a node holds for a client draws on one budget of 256 MiB (`crates/flow/src/memory.rs`), but for the few long revisions and replies below. Each of seven uses, such as calls, uploads, replies and events, has 18 MiB to itself and borrows from the other 128 MiB. Bytes that many clients are owed count once.

1. A client may hold half as much as is still free, so 49 MiB when it is alone. It may always have 32 calls, and 16 KiB of anything else.
2. What must be whole is granted whole. A request over 16 KiB gets its length before its client may send the rest, so uploads wait at the client, and connections take turns.
3. A client that takes less than 16 KiB, and less than an eighth of what waits for it, is disconnected: after 4 s if others need the room, and otherwise after 10 minutes. One that reads some of its streams loses only the others, with Unavailable, and after 2 s if they fill its share.

Old values count at their true size, before they are read:

| What | Counts | Without room |
|---|---|---|
| A revision with over 2,048 events or 4 MiB for a watch, or over 32 KiB while room is short | Once, for all who watch the same range with the same options; up to three times if it is only over 32 KiB | Those watches wait in line. If none that came before them is served for 15 s, their streams end with Unavailable |
| A list at an old revision | What history gave it | It is refused |
| A reply that takes over a second to read | The values that have been replaced since, one that is half sent included | It ends with Unavailable. Read again, or in pages |

Each may take half of what is free. Two revisions and two replies at a time may be larger, and lie outside the budget, so one slow reader of gigabytes costs the others no room. `tidewater_client_memory_bytes` includes them. While the budget is overdrawn, each client that keeps reading still gets about 50 KiB at a time of anything but such revisions.

Events that are still in memory are taken without asking, and then counted. While they overdraw the budget, a stream ends with Unavailable once it has kept over 32 KiB for 6 s, counting its part of what it shares. Its client resumes it. On the JSON gateway the connection is closed. So the overdraft is at most about 7 s of writes.

Slow watchers cannot take all the room for revisions. A stream that reads large ones at 1 MB a second, allowing 250 ms, goes first and may use all of it. After four such reads one pause does not cost it that, and a slow stream needs three such reads to gain it. A new stream goes next and leaves an eighth. The others leave a quarter. One revision of up to 4 MiB at a time may lie outside the budget for those two kinds.

The last 32 MiB of the room for calls are kept for connections with much unread in their sockets, so that a busy service is not held to one flooder's share.

Connections, open streams and watches are outside the budget. Their [limits](../docs/capacity.md#fixed-limits) follow the node's memory.

## Rebalancing

A node that has had over 1.2 times its share of the sessions, and 16 more, for 5 s sends 1% of them elsewhere each second, until it is down to 1.1. A node that is slow or badly linked has no share.
Replicas are compared with replicas, and members with members, each within its [site](../docs/sites.md). A client is moved just after a renewal is answered: it gets GOAWAY, and its renewals and
watches end with Unavailable and resume on another node. A node moves nobody while clients crowd it, or while there is no leader. Nor does a replica while over a quarter of the replicas lag.

- Only Go clients and the Rust client are moved, and only if they have a session with a TTL of 5 s or more. etcd's Go client moves the watches that share a connection with the session, and no others.
- If ten seconds of this do not lower the node's count, its clients have nowhere else to go. It stops until another node comes, or its share grows by a fifth.

## Slow replicas

The lease clock does not slow to the pace of the slowest tenth of the nodes, though it [may pause](../docs/guarantees.md#how-late-a-lease-can-expire) for one that lags. A replica whose apply, front end or link lags by 0.5 s for a second on end is *slow* for the next 20 s. The replicas
that it feeds get other places, it greets new clients late, and it ends each stream of renewals just after an answer. Together the slow replicas end only as many as the others have room for:
128 a second for each replica that has not lately lagged, and a twentieth of its sessions. A client that knows no other
node stays, and can lose its session if the replica falls 3 s behind. If over a quarter of the replicas have lagged at all in the last 2 s, that is load: none counts as slow, and
[the clock slows](../docs/internals/consensus.md#the-lease-clock) instead. A replica never limits the rate at which other nodes may write.

Whether few replicas lag or many:

- The slowest [move to the last tier](../docs/internals/consensus.md#replicas), where they feed nobody.
- A replica passes waiting clients on if most others of its site have lines under a quarter as long. A new client that checks health is refused once the line is 1 s long. A session that has waited 2 s to resume its watches is moved as in rebalancing.
- A replica that is 3 s behind ends all its streams, and tells sessions that come to try another node at once. It serves again when it is under 1 s behind. After 10 s, under 3 s is enough. If most nodes with clients are that far behind, the lease clock stops for 20 s, and then runs at a quarter of its speed while they still apply entries and clients still connect to them.

## Queues

| Limit | Value | When it is reached |
|---|---|---|
| Writes queued on a shard | 2 s, or 64 MiB | Refused |
| Unapplied writes of a node | Its [window](../docs/overload.md#write-credit), and an eighth of its credit for connections with under 64 KiB queued | The rest stay queued. Renewals need no credit |
| Writes that weigh over 2 MiB, such as a comparison of 500,000 keys | One at a time on a node, then a pause of one trip for each 2 MiB, up to 1 s | It stays queued; others pass |
| Reads and renewals queued on a shard | 65,536; 131,072 | Refused |
| History not yet on disk, apart from deletions | 144 MiB; 384 MiB | Credit is limited to a rate; apply waits |
| Refusals | Held for about 0.1 s, or 1 s on a shard with 4,096 calls in progress | They count as calls in progress meanwhile, which slows a client that never backs off |

- Half of the writes that leave a shard are shared equally between connections, so a modest client passes
  a flood. The other half are the oldest, so a busy one still gets through.
- A node's backlog of history limits every node's rate, unless it is no voter or its disk is badly slow.

## Logins

bcrypt runs on at most four low-priority threads. Each node runs it once for a password, however many clients log in with it, and remembers the result under a keyed hash. Every new wrong guess costs a full run. Hosts and connections that have lately needed the fewest runs go first, and when 1,024 checks wait, the last is refused with a retry hint. While logins with correct passwords are queueing, as when hundreds of users come back after a blackout, the node counts as behind, and [the lease clock](../docs/internals/consensus.md#the-lease-clock) waits or slows for it. A wait counts from the first attempt with that password, once it proves right. So while right passwords keep coming, the oldest check goes first about three times a second. Once logins wait N seconds on most nodes, it runs at 1/N of its speed, down to 1/64.

## HTTP/2

| A client sends | Limit | Past it |
|---|---|---|
| A request's first bytes | A window of 16 KiB. Up to 65,535 bytes are accepted, since a client may have taken that window before it saw the node's | The stream is reset |
| The rest of a longer request | Its whole length, once [memory](../docs/overload.md) is granted for it. That takes one round trip | The stream is reset |
| Request bytes that no call has taken | 4 MiB a connection | GOAWAY |
| Headers | 16 KiB decoded | Status 431 |
| One header block | 64 KiB, in 64 frames | GOAWAY |
| Resets, pings, settings, and empty, unknown or faulty frames | 65,536 a second, and two more for each call that is answered | GOAWAY |
| Frames that need an answer, while it reads nothing | 512 KiB of answers | It is not read, and no new call starts |

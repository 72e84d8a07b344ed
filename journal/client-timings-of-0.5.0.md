# When each library of 0.5.0 left a node

> Area: clients. Status: superseded. Result: Each library's waits before it probes, knocks, repeats and moves.

[Client libraries](../docs/clients.md#when-to-move) has the rules. These are the timings as released in `25792395`.

## When to move

A client has one connection. It leaves a node that has stopped, and stays with one that is busy, because a fleet that
reconnects under load adds to the load. These rules decide only how soon a client moves. No guarantee depends on them.

1. **Probe only a node that owes an answer.** Send a health check after 0.1 s of waiting, or 0.3 s if there was one in the last 5 s, and
   double that up to 4 s. Any byte counts as an answer. An idle client sends only its renewals and confirmations, and notices silence at the next one.
2. **Knock before dialling.** If the probe takes 50 ms, or a dial's greeting 0.1 s, open a TCP connection to that node, send nothing, and close
   the sending half. This is a *knock*. A running server closes its half at once, however many clients are queued. A frozen server does not.
3. **Find a replacement.** If the knock takes 50 ms, knock on the next two nodes. Once one answers, wait 50 ms more and twice what it took, and then
   dial it. If none answers, the trouble may be the client's own.
4. **Limit knocks.** Keep a count of knocks that falls by one every 10 s, and begin a search only while it is at most one. Without a replacement, the
   longer waits of the [Go module](../docs/clients.md#when-to-move) and the [Rust client](../docs/clients.md#when-to-move) apply. They also apply where a TCP proxy answers knocks for a silent node.
5. **Make before break.** Leave a silent node only when another has greeted while the first is still silent. Dial it last afterwards.
6. **Allow for distance and overload.** A connected client adds its round trip to each wait. Its waits for a knock or a probe double with each search in the last 30 s.
7. **Move everything together.** Renew at once on the new node, resume each watch after its last revision, and read again the keys that the session holds or waits behind.
8. **Space out refused dials.** While every port is closed, dial one node about every 0.16 s. A session within 3 s of doubt dials them all together.

## Rust

A client keeps one connection, to an endpoint picked at random. List every member and replica, and a fleet spreads itself over them.

An instance that has joined also learns the members and up to 8 replicas from the cluster, every 5 minutes or so. It first asks at once if it was given fewer than three endpoints, and otherwise after about a minute. It turns to these only when the given endpoints fail, replicas first, and only if they show the same cluster id. While they do not answer, it also dials the configured endpoint that it left. Behind a proxy, use `Plan::only_given_endpoints`. Any other client learns when it calls `learn_nodes()`. `add_remote_endpoints` names nodes in [other sites](../docs/sites.md#clients).

| The node | The client |
|---|---|
| Closes the connection, or is shutting down | Moves at once |
| Leaves a call waiting for 0.1 to 0.3 s, and then sends nothing for 0.5 s after a health check, or for 0.15 s while another node answers a [knock](../docs/clients.md#when-to-move) | Dials another node, and moves if that answers first. After 5 s of silence it leaves in any case |
| Has no leader, or refuses work without a hint | Retries there for 2 s, or for half of a session's time until doubt if that is less, then moves |
| Calls itself cut off | Moves at once |
| Refuses the connection, like all the others | Dials a node within 0.2 s |
| Does not answer a dial | Dials another beside it after 0.2 s if only that one answers a knock, and otherwise the next after 0.5 s. With a session it makes one more dial, even to the same endpoint, whenever half of the time until doubt has gone |
| Asks it to come back later | Leaves that node alone until then. It tries the others if its waits there would add up to 1 s, or the node hangs up. With a session to renew, it returns early if no other answers |
| Refuses a write for a [tenant's rate](../docs/capacity.md#tenants) | Stays. Only that write waits |
| Has it wait in line, within a minute of a refusal or an outage | Keeps its place, since the other nodes are probably as full |
| Calls itself slow, and ends its renewals or watches | Moves if it knows another node, at most once in 10 s, or if the renewal took an eighth of the TTL |
| Is slow but alive | Stays, because reconnecting would add load |
| Vanishes while only watches are open | Finds out by pings, within 13 s |

Of a name's several addresses, the first whose node answers a health check is used. The one that the client has left is tried last. While the name server fails, or takes over 1 s, the client dials only the address that it was on.

Behind an [HTTP proxy](../docs/deploying.md#proxies), one stream can sit on a silent node while the others work. So a quiet watch asks for progress. A watch, a view, or a call with no time limit that waits too long for an answer starts again on a new stream. A watch then tries two streams at once, and keeps the first that answers. Nothing is repeated while it only waits behind the client's earlier requests. Otherwise the client repeats a late renewal on a second stream, sooner if the session is nearly in doubt, and takes the first answer. It likewise repeats the read that checks a holder's key, on a new connection or when that read is overdue. At most eight such reads run at a time, unless a later renewal has been answered. The client does not leave the proxy for a late renewal while it answers other sessions' renewals, unless that session falls into doubt.

| Replies | A watch asks after | An answer is owed within |
|---|---|---|
| Have a `server` or `via` header, as nginx's do | 5 s | 1 s, and half as much again after each silence in a row |
| Do not | 30 s | 30 s, growing likewise |

While the client dials a replacement for a silent node, new calls wait. The dial continues even if the call that prompted it times out. Each such dial doubles the 0.5 s wait for a health check, up to 3 s, until 30 s pass without one. A node that does answer its health check is asked half as often each time, down to every 4 s.

Before it resumes, a watch reads back the last change that it delivered. It fails with `Replaced` if that differs, if the revision has fallen, or if the cluster has another id and has not [taken over](../docs/sites.md#what-clients-see) from the former. The watch cannot detect a replacement that has the same id and the same change at that revision. After a restore the error is `Compacted`. A watch also resumes once a proxy has sent one of its client's reads or writes to another cluster.

## Go

A client has one connection, to an endpoint picked at random. Each address of a name counts as a node. While the name server fails, or takes over 1 s, the client dials only the address that it was on. `Node()` names the node, and trouble is logged through `slog`. Certificates and `PasswordFile`
are read again at each connection and login.

| The node | The client |
|---|---|
| Closes the connection, or ends a stream as unavailable | Moves at once |
| Owes an answer, and sends nothing for 0.25 s while another node answers a [knock](../docs/clients.md#when-to-move), or otherwise for 0.6 to 0.8 s | Dials the others. It moves only if one greets it while this one is still silent |
| Refuses work for 1 s, counting its hint | Moves if another greets it. The hint binds only that node, and not a client that has a session and no other node |
| Refuses a write for a [tenant's rate](../docs/capacity.md#tenants) | Stays. Only that call waits |
| Sends it away as it waits to start | Tries one other, and stays in that one's line. If the store has just come up, it stays in the first |
| Has no leader for 2 s or for half of a session's time until doubt, or leaves a renewal unanswered for a third of the TTL | Moves if another greets it before that renewal is answered, and tries this one last. If the same address gives another node with no leader near doubt, it dials again at once, up to 8 times. It stays with a proxy that answers other sessions' renewals, until the late one's session is in doubt |
| Calls itself cut off | Moves at once if another greets it, up to twice in 30 s |
| Calls itself slow, and ends its renewals or watches | Moves if it knows another node, at most once in 10 s, or if the renewal took an eighth of the TTL |
| Is slow but answers health checks | Stays |
| Leaves a read, a renewal or a watch's request unanswered for 30 s, or 1 s behind an HTTP proxy | Asks again on a new stream, and waits half as long again each time. An earlier renewal, or read that a holder's time depends on, is still heard out, and the wait for one shrinks as doubt comes near. A proxy is known by a `server` or `via` header |
| Does not greet | Dials another beside it after 0.2 s if only that one answers a knock. Otherwise it dials the next after 0.9 s, and a third after 3.6 s more. With a session it makes one more dial, even to the same address, whenever half of the time until doubt has gone |
| Is down, like all the others | Dials a node within 0.2 s while all ports are closed, and otherwise within 1 s. It dials sooner as a session nears doubt or expiry |

At its first start, the client waits four times as long for the greeting of a node that has just come up. Each search for another node makes the client more patient for 30 s, up to 4 s of silence, so a cluster that is slow all over is not flooded with
handshakes. An idle client notices a silent node at its next renewal or confirmation.

The client asks its node for the members and [a few replicas](../docs/capacity.md#replicas), and falls back on them when the given ones fail. It asks at once if it was given fewer than three,
otherwise after about a minute, and then every five. While the nodes that it has learnt of do not answer, it also dials the configured address that it left. Behind a proxy, set `FixedEndpoints`, so that it uses only the configured addresses. `RemoteEndpoints` names nodes in [other sites](../docs/sites.md#clients).

After a lost connection, views resume. The client first reads back the newest key of up to eight views, and lists them again if a key differs, the cluster has another
id, or history was compacted. It also lists them if their [watches bring nothing](../docs/clients.md#when-a-view-is-stale). Each confirmation checks the id too. Tidewater draws a new id whenever a cluster is founded. etcd does not, so the client cannot detect a rebuilt etcd cluster that has the same keys at the same revisions.

## Java

| The node | The client |
|---|---|
| Closes the connection, is stopping, or calls itself cut off | Moves at once |
| Owes an answer, and sends nothing for 0.4 s, even to a health check | Moves if another greets it while this one is still silent. The wait doubles with each search in the last 30 s, up to 4 s |
| Refuses work for 1 s, or has no leader for 2 s | Moves if another greets it |
| Leaves a call unanswered for 5 s, or a renewal for a quarter of the TTL at most | The same. It repeats what is [safe to repeat](../docs/clients.md#what-may-be-repeated), and takes the first answer from either |
| Does not greet within 0.4 s | Dials the next beside it |

## Python

A snapshot has every change that was committed more than `age` ago, and is stale from 15 s (`stale_after`). Three times in that limit, the views read the store's revision. If it has moved on, they watch again on a new connection. They list again if the watch does not bring them that far, history was compacted, or the cluster is another.

| Argument of `Client` | Meaning |
|---|---|
| `endpoints` | A list, or one text with commas. Each address of a name counts as a node. Names are looked up again when a node fails, and before a new connection if the last look-up is over 5 s old. A look-up that fails, or takes over 1 s, keeps the last addresses |

The client picks a node at random, and leaves it when a call fails or times out there. If an answer is 0.2 s late, it [knocks](../docs/clients.md#when-to-move), on ever more nodes until one answers, and moves if only another node answers. It [repeats](../docs/clients.md#what-may-be-repeated) the same calls as the other libraries, and [never goes back](../docs/clients.md#after-a-restore) from a restored cluster. Trouble goes to the logger `tidewater`.

- A probe waits behind a long request. So a write of over 64 KiB also gets the time that it takes at 16 kB/s, here and in the Go module. Shorter writes on the same connection get no more time.
- Each step is longer on a long path, and the third doubles with each move in the last 30 s.
- etcd's client treats these calls as it does after a closed connection. So it repeats a lease's grant or revocation, and a `Lock` or `Campaign` call to the server fails.
- Watches open on the node that has the renewals, so each renewal tests it. A node with only quiet streams is probed after 3.2 s.
- A node that answers again gets calls after 5 s, or at once if there is no better one. No connection is closed.
- A node that was down is dialled again within 3.6 s. gRPC's own limit is two minutes.
- Use a TTL of 4 s or more. etcd's client renews after a third of it and up to 0.5 s more, and a move then takes 0.4 s. That is 0.9 s if the next node rejects the renewal, as after a login has expired.

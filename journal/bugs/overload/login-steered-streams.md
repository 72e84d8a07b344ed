# Logins steered streams to a cut-off node

> Area: overload. Status: current. Result: A cut-off node that gets such a stream sends GOAWAY, and withholds its greeting from that address for 4 s, or until it is no longer cut off.

**Found by** a recorded run with passwords (`tails-login`). [Shedding](../../shedding.md#logins) left it open.

**How it showed.** Twelve unchanged clients of etcd's knew one good voter and one that was then cut off. Six lost their sessions.

**Cause.** That client logs in before each stream, and gives its calls to its nodes in turn. A login is repeated until it reaches a node that serves, so the stream always goes to the next one. The cut-off node refused it every 0.5 s, which changed nothing.

**Fix.** A cut-off node that gets such a stream sends GOAWAY, and withholds its greeting from that address for 4 s, or until it is no longer cut off. It knows the client by its `client-api-version` header and its token. The same twelve then lost none.

| Option | Verdict |
|---|---|
| Stop greeting everybody while authentication is on | Not built. After a lost majority it costs every client a handshake, and hides `no leader`. But then no login succeeds, so no such stream is opened, and the kept rule does nothing |
| Refuse the stream with `REFUSED_STREAM`, which gRPC repeats without a login | Not built. It repeats only once, so two cut-off nodes keep the loop |
| GOAWAY alone | Not built. The node greets again after 0.2 s, before the client's next try |

[Placement](../../placement.md) has since dropped the table of addresses: such a stream makes the node greet everyone after 1.8 s, for the next 2 s.

**Cost.** One handshake for each such client. Other clients at its address wait up to 4 s for that node's greeting, unless they call without waiting, as probes and `tidewater status` do. A client that is given a fixed `Token` is treated alike, even while the whole cluster is down.

**What is left.** Each cut-off endpoint in a row costs the session 0.5 s, as it does without a password.

**Test:** `TestSessionsThatLogInLeaveTheNodesThatAreCutOff`, with one and two such endpoints.

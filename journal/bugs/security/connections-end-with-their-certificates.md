# Connections outlived their certificates by up to a day

> Area: security. Status: current. Result: Each connection leaves at a random moment of its certificate's last 10 minutes, and the pacing after expiry is gone.

`K38` and `core-68`, left by [the first fix](certificates-and-tokens-outlived.md). That closed expired connections only as fast as their clients came back. So 20 connections of one expired certificate went on writing, and clients that came back at another node counted as lost. No node can tell a fleet whose renewal has failed from people whose access has ended.

**Fix.** Stop telling them apart. At its handshake a connection draws a moment in its certificate's last 10 minutes, and is closed then. 40,000 clients whose certificates end together reconnect at 67 a second. The shared list of awaited names, its lock and the hook in each handshake are deleted.

| Option | Outcome |
|---|---|
| Close exactly at expiry | A fleet that has renewed in time would still reconnect all at once |
| Leave in the last tenth of the time that remains | A client with the old certificate would be closed again and again, and the fleet ever closer together |
| **One draw, unless the last 10 minutes have begun** | A client that comes back with the old certificate stays until it expires. Chosen |

These were weighed, and only the last was built.

**A clock that jumps.** A date that is set years ahead must not close every connection. So the monotonic clock must agree, by a deadline that is fixed at the handshake. But a node that starts in 1970 would then keep its first connections for decades. So each check pulls that deadline in to at most a day after the date says so.

**Cost.** A fleet that has not renewed is now cut off at expiry, where 0.5.0 gave it a day. That is the price of ending access on time. Certificates that live under 10 minutes are not spread. A waiting Lock call fails when its connection is closed, as before, and that can now happen twice.

**Left.** Links between nodes stay open, since members' certificates expire together, and closing theirs stops the cluster.

A fleet that has not renewed then keeps dialling (`expired-1`). For a minute after the expiry, three nodes refused this many handshakes a second from each client: Rust 1.6, Go 1.6, Java 2.2 and Python 7, while etcd's Go client fell to about 0.2. The Rust client of 0.5.0 made 11, so the pace is not new. But 0.5.0 did not cut a whole fleet off for a day. Why the budget does not slow them further was not traced.

**With real clients.** 71 sessions of 8 s ran on three nodes: Go, Rust, Java, Python and etcd's Go client.

| Certificates | Sessions lost | Connections closed |
|---|---|---|
| Ending after 11 minutes, renewed in the first | 0 | 103, with no rise in dials near the end |
| Lasting 30 s, renewed every 5 s, for 150 s | 0 | 555, once in each life |
| The same, renewed every 10 s, on two cores shared with seven other tests | At least 9 | 670 |

The losses began when the test's own loop stalled for 16 s, which also delayed the renewal of the certificates.

**Tests.** `all_connections_end_with_their_certificate` had one connection and now has 20. Two unit tests cover the spread and the clocks. They replace those of the pacing.

# Sending clients away from a node that cannot serve

> Area: overload. Status: superseded. Result: A node that cannot answer promptly sends its clients elsewhere.

## The problem

A node that had long been cut off greeted new clients and answered them just as in an election, so the Go module waited 2 s on
each such node. A former leader with a link 850 ms late kept the starts that it had admitted, and each of their steps cost 0.85 s.

## When

The three new symptoms come from the probes that voters already exchange (`health/reach.rs`). In an ordinary election a majority
still echoes, and no peer is served, so none of them appears. A node that hears no majority cannot tell whether the rest are well.
It therefore sends away only starts, and sessions whose renewal is waiting anyway.

## How

| Option | Verdict |
|---|---|
| Hang up before the greeting, once for each address | Not built. A host or a proxy has many clients behind one address, and gRPC backs off after a failed dial |
| GOAWAY | Not built. etcd's Go client dials again at once and must be greeted within 1.8 s, so it buys that long for a handshake from the whole fleet. A lone session of 2 s would be lost |
| Never greet on a cut-off node | Not built. `etcdctl` could not ask it what is wrong, nor read from it |
| A refusal with no hint, which our clients always leave on | Not built. With the whole cluster down they would go round it without end |
| **Refuse the first calls with a hint, keep the connection, and serve whoever stays** | Kept |

## Numbers

Single runs on four cores of a busy machine. The build after also has the quicker failover and the newer Go module, which were not separated.

| Case | Ready p99 before | After |
|---|---|---|
| Two of five cut off, 200 of etcd's Go clients | 1.1 s | 54 ms, by this change alone |
| The same, the Go module | 5.9 s | 1.0 s; 27 ms if the two are killed |
| The same, the Go module of `d0e4c37` | 5.9 s | **8.7 s** |
| The drill's `bad-link`, 2,000 instances | 4.4 s; lag 5.6 s | 0.35 s; lag 1.8 s |

The older module got worse. It rests 2 s between moves, by when the first node's hint of 1 s has run out, so it can go back there.
A longer hint would keep a client with one endpoint waiting after the cluster is back.
So `no leader` now carries a hint of 0, which that module ignores. It then took 7.0 s, and the newer one 0.56 s, in one run each on a
debug build. The rest of its loss is probably the greetings' 0.2 s, and was not traced.

## Logins

etcd's Go client logs in before it opens any stream. A recorded run with passwords showed that a login waited 7 s on a cut-off node, and that
its time-out ended the watch for good: 5 of 40 watches with two of five nodes cut off, and 1 of 40 before shedding. With logins refused, none of 110 ended.

Sessions were still lost, 7 to 9 of 30, by clients with one good endpoint. The login stops at that one, so round robin gives the stream to the next.
The dial options now give streams their own turn, and lost none in the same three cuts. For unchanged clients, a cut-off node could send GOAWAY and stop
greeting while authentication is on. That was not tried: after a lost majority it would cost every client a handshake, and hide `no leader` from them. [A narrower rule](bugs/overload/login-steered-streams.md) came later.

## What failed

- **Serving one redialling client a second on each shard.** In a fleet of 1,500 that was 5% of the starts, and the p99 stayed at 3.5 s.
  One every 5 s still set it. Clients that come back within milliseconds now get a chance of one in 50.
- **Taking every young connection for a start.** `TestRenewalOvertakesWaitingWrites` had 3,000 puts on such connections, and all
  ended as unknown on a node that was only 400 ms late. A connection with over 32 calls in flight is now left alone.
- **Ending streams that require a leader on a guess.** Found by reading: Go's client could reopen one on the same node, and takes "no leader" as final.

## What is left

A running client of etcd's keeps sending a share of its calls to a late node. Replicas send no probes, so one that is cut off still finds out after 3 s.

# Clients that leave a silent node

> Area: clients. Status: superseded. Result: A client knocks on a silent node, and moves if only another answers. One budget has replaced its timings.

## The problem

With a node frozen at the peak of a blip of 10,000, etcd's Go client lost 458 to 1,489 sessions. The Go module lost none, but had a
ready p99 of 1.1 s, and 5.0 s with two frozen: a new client waited 0.9 s for the first and 3.6 s for the second.
[The rules that resulted](../docs/clients.md#dial-options-for-etcds-go-client) and [the figures](figures-of-earlier-builds.md#a-fault-at-the-peak) are in the docs.
Options without figures below were reasoned, not built. Small runs had four cores of a crowded machine.

## Dial options

| Option | Verdict |
|---|---|
| gRPC's keepalive | Its least interval is 10 s, longer than a session |
| `TCP_USER_TIMEOUT` | A frozen process's kernel still acknowledges |
| A dialler that closes a quiet socket | It cannot probe one connection under TLS, and each false alarm costs a handshake and every write in flight |
| A balancer built on gRPC's `base` package | That reads `Addresses`, and client 3.7 fills in only `Endpoints`, which the gRPC of client 3.5.0 lacks |
| **gRPC's round robin with another picker, and two interceptors** | Chosen. It passes the same test of pauses with clients 3.5.0, 3.5.21 and 3.6.5, and the other tests use 3.7.5 |

etcd's client repeats any call that fails as `Canceled` while its own context lives, even a put, and ends a watch for good on it.
So a call that the options end must come back as `Unavailable`, and without the two texts that mean "never sent".

Watches go to the node that has the renewals. Otherwise a waiting candidate asks its node nothing, and only a timer would find the silence.
A probe every second would be 40,000 calls a second beside 15,000 renewals.

A mistake: I first counted any message on a stream as the answer to its last request. An event then cancelled the wait for a watch's
creation, and only the idle probe found the node. Ready p99 was 3.8 s for 1,000 instances, and 0.7 s for 600 once only "created" counted.

## Knocks

A shorter head start alone would have every client of a burst dial twice. A TLS reply is no early sign of life, since handshakes wait in line
too, and plain text has none. An HTTP/2 ping may not be answered before the settings. A half-closed TCP connection works on any
server. Ours only had to look for it before the line for handshakes.

**There is no standing spare connection.** For 40,000 clients it would take 80,000 of five nodes' 97,000 connections, three nodes could not hold them,
and it would double the handshakes. It could be on the second silent node, too. It would save one handshake and greeting, and with that
included the slowest start took 0.41 s.

I took knocks to be too cheap to matter. Bursts over TLS, on five nodes that shared one core, alternating:

| Clients | Module | Ready p99, s | Handshakes | TCP connections |
|---|---|---|---|---|
| 4,000 | Before | 39; 33 | 4,186; 4,472 | 18,608; 18,144 |
| 4,000 | Knocks at every dial | 44; 41 | 4,514; 4,257 | 88,681; 83,273 |

So knocks got a budget. These runs have it, with two cores for the nodes and two for the fleet, which starved both:

| Clients | Module | Ready p99, s | Handshakes | Sessions lost |
|---|---|---|---|---|
| 3,000 | Before | 29; 15; 15 | 22,369; 9,838; 7,866 | 344; 13; 1 |
| 3,000 | After | 15; 10; 12 | 8,204; 5,518; 7,305 | 0; 0; 0 |
| 4,000 | Before | 19; 48, unfinished; 12 | 12,453; 26,015; 8,009 | 226; 1,533; 0 |
| 4,000 | After | 38; 44; 14 | 19,785; 22,210; 8,464 | 1,314; 2,401; 0 |

Both modules can collapse there. The new one won each pair at 3,000, and lost more sessions in two of three at 4,000. That is too noisy to rank
them, and does not rule out a loss. No burst was run at full size.

## Starved nodes

Those collapses were at least partly the generator's: when they were repeated, its lag reached 1 to 3 s, and its connects to loopback timed out. With the fleet on three
cores, and two clusters side by side on one, neither module lost a session in a burst of 2,000. Within 42 s the old one readied 1,224 with 2,012 handshakes,
and the new one 1,113 with 1,912. So knocks may cost a tenth of the starts there (one pair).

A better control is one cluster that serves 60 sessions of each kind of client at once, over TLS, with a TTL of 8 s. For 20 s, every node was stopped again and
again at random, with its guard, or every sync took 1.4 s. Sessions lost, as etcd's client without the options / with them:

| Fault | The options end renewals | They hedge renewals |
|---|---|---|
| Stops of 0.3 to 1.5 s | 0 / 6; 1 / 1 | 2 / 1 |
| Stops of 0.5 to 2.5 s | 8 / 24; 26 / 32 | 20 / 9; 46 / 41; 41 / 37 |
| Slow syncs | 2 / 7; 6 / 9 | 14 / 8 |

Each false verdict had discarded an answer that was about to come, and cost the client's pause of 0.5 s. So renewals are now hedged.

Neither module lost a session in these runs. The new one made 96 to 141% of the old one's handshakes. Both went on searching after a late renewal had been
answered. With that search withdrawn, the new one makes 74 to 99%. That is still two to four for each client, and the Rust client still leaves at once after a late renewal.

## Other cases

| 200 instances; ready p99 | Before | After |
|---|---|---|
| The module, 300 ms from every node | 1.38 s | 1.43 s; three knocks each, and no second dial |
| The same, with two nodes frozen | 6.4 s | 6.4 s at first, because the second dial dropped the first search. Then 3.4 s |
| etcd's client, 300 ms away; then with the options | 9.9 s | 9.8 s; no call was ended |
| The module, with two followers long cut off | 5.9 s | 1.05 s with the nodes' hint. 0.48 s once a move also ended the refused call's pause. 0.4 s of that is their late greetings |

Refused dials used to come five at a time, 0.8 s apart. Five every 0.2 s would be a million SYNs a second from 40,000 clients. One every 0.16 s is the old rate.
Its gain in a power cut was not measured.

## The floor

An idle client finds silence only at its next renewal: up to 2 s later for the module and 3 s for etcd's client, with a TTL of 8 s. In the benchmark the fault
comes 2 s before the dead fleet's leases end, which hides most of that. A fault at that very moment should give a lag of about 2.3 and 3.5 s.

## Dropped packets at full size

With the options, p99 was 2.5 to 4.8 s when packets were dropped, and 0.2 to 0.4 s when nodes were frozen. The slow starts began 2 to 4 s after the fault,
and the generator's lag rose from 10 ms to between 140 and 200. Only the `drop` runs leave loopback, so only there do the first fleet's ports stay in TIME_WAIT.
Linux tries the 14,116 even ports first. In a test by itself, a connect took 50 µs up to that count and 3 ms after it, which for this fleet is ten cores. With a wider range it stayed at 60 µs.
With that range, at `23c336a`, the same three runs had a p99 of 0.41, 0.07 and 0.18 s.

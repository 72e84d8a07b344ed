# Dependencies had open advisories

> Area: security. Status: current. Result: One dependency was updated, one advisory cannot be reached, and Go's need a newer toolchain.

**Found by** `.ci/run advisories` (`0.4/J31`). `govulncheck` was run again on the three modules in `go/`, with Go's database of 2026-12-16. `cargo deny` was not.

| Advisory | Outcome |
|---|---|
| RUSTSEC-2026-0459, the SQLite of a test and an example | rusqlite is now 0.44. The fix came in 0.41 |
| RUSTSEC-2024-0437, recursion as protobuf 2.28 parses unknown fields | It cannot be reached. raft 0.7 parses bytes in two places, both in `step_leader`, for a proposed entry whose type is a change of members. Consensus proposes only normal entries, sets no entry's type, and builds no proposal from a peer's message. It applies changes of members as values, and peers' messages are parsed by prost |
| Go 1.26.8's standard library | The module is compiled by its user's toolchain. Go 1.26.12 has every fix. No release after 1.26.8 was at hand to test with, so the modules name none. See below |

Cargo refuses protobuf 3.7.2, which has the fix: raft 0.7.0, the newest release, needs version 2. `tests/known-bugs/tools/protobuf_has_an_advisory.py` shows that it is still there.

The step still fails on the last two, and on `humantime`, which is unmaintained and has no vulnerability.

## Go's standard library

`govulncheck` reports the same 11 for each module. The library, `go/failover` and the example serve no HTTP or TLS. They are gRPC clients, and gRPC has an HTTP/2 transport of its own. It uses `net/http` for header types, and to send `CONNECT` where the environment names a proxy. The verdicts are from reading the advisories, the reported calls and gRPC 1.83.2.

| Advisory | Fault | Reached? |
|---|---|---|
| GO-2026-6603 | Declared trailers use up an HTTP/2 server's memory | No: there is no server |
| GO-2026-6607 | An encrypted ClientHello uses up a TLS server's memory | No: only a server decodes one |
| GO-2026-6608 | A multipart form gets past its memory limit | No: none is parsed. A proxy's reply goes through the same reader, which is given no limit there |
| GO-2026-6611 | Changes of window cost `net/http`'s HTTP/2 much CPU | No: neither its client nor its server is used |
| GO-2026-6612 | An HTTP/2 server refunds flow control twice | No: there is no server |
| GO-2026-6613 | An HTTP/1 server reads on after `CONNECT` | No: there is no server |
| GO-2026-6617 | A race in an HTTP/2 server's header encoder | No: there is no server |
| GO-2026-6809 | Certain compromised intermediate authorities are trusted | **Yes**, if their root is trusted, as it may be among the system's. A `CAFile` with the cluster's own authority replaces those |
| GO-2026-6859 | A race in an HTTP/1 server's `MaxBytesReader` | No: there is no server |
| GO-2026-7051 | A long host name that is not ASCII costs much CPU | **Only behind an HTTP proxy**, and by a host among the program's endpoints or its cluster's client URLs |
| GO-2026-7052 | Many trailers cost an HTTP/2 server much CPU | No: there is no server |

**Tried: `go 1.26.12` in `go/go.mod`.** Go 1.26.8, on which the project is tested, then refuses the module. Go 1.27.3 accepts it and has the fix for GO-2026-6809, but it came out with 1.26.10, before the last advisories. The line orders versions and knows nothing of fixes, so it also accepts 1.27.0, which has GO-2026-6809. It would stop builds and guarantee nothing, and was not kept.

## `go/failover`

It asks for the gRPC and `x/net` of etcd's client 3.5.0, so that it upgrades nothing. Those have four more advisories.

| Advisory | Fault | Reached? |
|---|---|---|
| GO-2023-1571 | Crafted headers cost HPACK's decoder much CPU | Yes, by the server that the program dials |
| GO-2024-2687 | Endless CONTINUATION frames are parsed | The same |
| GO-2026-6348 | Tiny DATA frames use up memory | The same |
| GO-2026-6061 | Faults in xDS RBAC and in the transport's server | No: there is no server |

The module never brings that code into a program. `go mod graph` in `tests/compat/go35` shows that the oldest client that it supports asks for the same two versions without it, and Go builds with the highest that anyone asks for.

**Tried: gRPC 1.83.2 and `x/net` 0.64.0 as its minimum.** `tests/compat/go35` still builds, but its Go goes from 1.22 to 1.26. With one line added that names `grpc.WithBalancerName`, as programs of that age do, it builds before the change and not after. Such a program would have to drop the dial options, lose sessions to a silent node, and still have its old gRPC. A program that can take the newer one needs only to require it. So it was not kept.

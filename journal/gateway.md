# The JSON gateway

etcd's gateway is a proxy that dials its own gRPC port, so it loses the client's certificate and encodes everything twice. Here a POST becomes a call to the same handler on the same thread, so access checks, admission and metrics cannot differ between the two. One table of calls tests both.

JSON is translated by reflection over the descriptor set. Generated serde code would be faster, but would add a second generated copy of every message for a path that fleets do not use. It was not built, because reflection already beat etcd. Anything over 32 KiB is translated on a worker: a request of 800,000 empty comparisons takes 0.4 s to refuse, which would have been 0.4 s without renewals on that thread.

One node on three cores, 64 connections, two runs each, on a shared and heavily loaded machine:

| | Tidewater | etcd 3.7.5 |
|---|---|---|
| Puts a second | 18,032, 16,654 | 12,283, 6,419 |
| Gets a second | 19,926, 22,153 | 15,804, 8,979 |
| One list of 50,000 keys of 1 KB | 0.58, 0.55 s | 1.03, 1.41 s |

A JSON reply is built whole, unlike a gRPC one. Replies are therefore limited to 128 MiB of protobuf, and only four over 256 KiB are in memory at once.

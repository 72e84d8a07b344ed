# The JSON gateway

> Area: serving. Status: current. Result: A POST becomes a call inside the node, with no proxy to the gRPC port.

etcd's gateway is a proxy that dials its own gRPC port, so it loses the client's certificate and encodes everything twice. Here a POST becomes a call to the same handler on the same thread, so access checks, admission and metrics cannot differ between the two. One table of calls tests both.

JSON is translated by reflection over the descriptor set. Generated serde code would be faster, but would add a second generated copy of every message for a path that fleets do not use. It was not built, because reflection already beat etcd. Anything over 32 KiB is translated on a worker: a request of 800,000 empty comparisons takes 0.4 s to refuse, which would have been 0.4 s without renewals on that thread.

One node on three cores, 64 connections, two runs each, on a shared and heavily loaded machine:

| | Tidewater | etcd 3.7.5 |
|---|---|---|
| Puts a second | 18,032, 16,654 | 12,283, 6,419 |
| Gets a second | 19,926, 22,153 | 15,804, 8,979 |
| One list of 50,000 keys of 1 KB | 0.58, 0.55 s | 1.03, 1.41 s |

Those figures are from when replies were built whole, on a worker. They are now translated as they are sent, under the [memory budget](memory.md), which replaced the permits below.

## Bounding replies

At first four permits covered all replies over 256 KiB. They never bound: without vectored writes hyper copied each reply into the connection's buffer and dropped its permit. 400 JSON watchers of one 1 MiB put took 532 MiB (`TestLargeEventIsNotTranslatedForEachJSONWatcherAtOnce`).

| Option | Outcome |
|---|---|
| Make the four permits bind | Four slow readers would hold up every watcher of a large value. Each waiter also gathers 256 KiB first, which is 1.5 GB for 6,000. Not built. |
| One pool of 64 MiB, drawn as soon as the length is known | 248 MiB in that test. Four slow lists of 16 MiB would still hold up every reply over 32 KiB. |
| **32 MiB for replies up to 4 MiB, and four places for longer ones** | Chosen: 126 MiB, on two cores. A slow list holds up only other long lists. |

What is left: 32 watchers that never read a 1 MiB event hold up other middling JSON replies for the 20 s until they are cut off.

## HTTP/2

Every HTTP/2 request used to be taken for gRPC, which says 200 whatever happens, so a JSON put was "stored" and `/health` always passed. Requests are now told apart by content type. Handing whole connections to hyper would have been less code, but proxies mix both kinds on one connection, and gRPC's path needs h2 directly.

# xDS

> Area: discovery. Status: current. Result: The resolver pushes lists to Envoy and gRPC.

gRPC resolves a DNS name again only when a connection fails, so stock clients missed new instances.

- **Messages.** A crate generated from Envoy's whole API brings tonic, and would be compiled in each of the gate's builds. The resolver needs 25 small messages, so it declares those. grpc-go in the gate would reject a wrong field number.
- **Not loaded.** xDS has no such answer. Leaving a listener or cluster out of a response deletes it in the client, so those follow from the name alone and are always sent. Only the assignment is withheld.
- **Weights.** gRPC's round robin ignores endpoints' weights and honours localities'. Envoy by default does the opposite. A locality for each site and weight satisfies both: the gate checks 9 to 1 in grpc-go, and Envoy sent 6 and 3 of 9 requests for 2 to 1.
- **Filters** are in the path, as `api/tag=v2`. A target is parsed as a URL, and a query is no part of the name that the client asks for, so `?tag=v2` would not filter.
- **Not built:** incremental xDS, and priorities by site.

Tried outside the gate: Envoy 1.40.2 with the documented files, also with EDS alone over TLS; Python's grpcio 1.86.1; and unbound 1.17.1 as a stub zone. Envoy and unbound both dropped a frozen instance. Java and Node.js clients were not tried.

## Many streams

Each stream encoded its own copy of every assignment, and built the set of all clusters again at each change. With 40,000 instances in 800 services, 100 streams that ask for everything kept the xDS thread fully busy at 20 changes a second. Two alternate runs of a debug build, on two busy cores, with clients that send no acknowledgements:

| | Before | After | What changed |
|---|---|---|---|
| All streams have their first lists | 2.3 s, 2.3 s | 0.38 s, 0.55 s | A list is encoded once |
| Peak memory | 373 MiB, 372 MiB | 147 MiB, 147 MiB | That, and responses are written 32 resources at a time |
| The resolver's CPU for 100 changes in 5 s | 4.8 s, 4.8 s | 2.1 s, 2.3 s | The set is built only when a name comes or goes |

5,000 streams of one service each are as before: 2.5 to 2.7 s for the changes, in 176 MiB. Every change still wakes every stream.

The set of clusters also ignored a reconnecting client's version, so a resolver with an older saved file deleted Envoy's newer clusters. It is now withheld, as an assignment is.

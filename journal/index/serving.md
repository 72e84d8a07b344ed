# Serving clients: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [One stream for an instance](../attach.md) | `Attach` joins in one round trip, and sends a third of the bytes for records like JSON and four fifths for random ones. In a blip the nodes' CPU hardly fell | current |
| [One interface between the handlers and the node](../backend-interface.md) | The data path uses `Backend`, which assumes neither a whole state nor leases, and calls that need a full node pass one dispatch | current |
| [What a call allocates](../calls.md) | Traces and cuts the 460 to 570 allocations of an instance's start | current |
| [The JSON gateway](../gateway.md) | A POST becomes a call inside the node, with no proxy to the gRPC port | current |
| [An HPACK decoder of our own](../hpack.md) | The server decodes headers itself, without h2's private decoder | current |
| [HTTP/2 framing of our own](../http2.md) | Replies go straight into the socket's write, and an idle connection has no buffers | current |
| [Each feature through each interface](../interfaces.md) | Times each feature through each interface with `gauge` | current |
| [A join is one command, and safe to repeat](../one-commit-join.md) | `Attach` joins in one commit, a repeat leaves no second lease, and a late copy does nothing | current |
| [A thousand clients that each wait for their answer](../raw.md) | With one call on each connection, throughput is set by latency | current |
| [A shard's cost, and the Go fleet's tail](../shard-cost.md) | Profiles the shards, which took 6.6 of a blip's 9.9 cores | current |
| [Streamed lists come from history](../streamed-lists.md) | A RangeStream holds one page, so any number finish during writes and compactions | current |
| [WebSocket](../websocket.md) | Any gateway path can be upgraded, within the gateway's memory bounds | current |

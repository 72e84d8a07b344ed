# WebSocket

> Area: serving. Status: current. Result: Any gateway path can be upgraded, within the gateway's memory bounds.

etcd upgrades any gateway path, and the release answered 405. The gateway's memory had just been bounded, by
granting uploads and by writing long replies only as the client takes them. WebSocket had to keep that.

| Option | Verdict |
|---|---|
| tokio-tungstenite's socket | Read, not built. It reserves a frame's whole length on seeing its header, copies each outgoing frame into a buffer, and keeps both. A 1 MiB event would cost 1.4 MiB for each watcher, outside the budget. |
| The same, sending fragments | Mends the writing side only. |
| **tungstenite's handshake and frame headers, with payloads streamed** | Chosen. The call is the gateway's own, with the same request body and the same reply text. The price is about 80 lines of our own for masks, pings and closing. |

etcd also takes a token from a cookie. A browser sends that by itself, so it is left out.

# A stale read over WebSocket looked current

> Area: serving. Status: current. Result: The headers come as fields of each message.

**Found by** the front-end check: front-9.

The gateway gives a read's age, a retry hint and the oldest revision in headers, and the WebSocket passed on only the body. They now
come as fields of each message, under the headers' names. A reply that has none is unchanged, so it costs nothing.

**Test:** `TestWebSocketTellsHowStaleAReadIs`.

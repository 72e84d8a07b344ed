# A line of handshakes could take every descriptor

> Area: overload. Status: current. Result: Newcomers that wait for a handshake give way while fewer than 2% of the connections are free.

**Found by** reading [admission](../../one-window.md), and shown on a node with a limit of 1,024 open files.

**Cause.** A node that is short of descriptors sheds idle connections, but it knows only those that have been greeted. A client that lists `tidewater-new`
waits before that, and for as long as it takes. So a long line left no room, and moving sessions, probes and operators were closed as they came.

**Fix.** Each such client looks once a second, and is closed if the node is near its limit. That stops as soon as there is room, so the rest keep their places.
Other clients may have a session, and get a hearing after 1.8 s anyway.

**Test:** `TestLineOfHandshakesLeavesDescriptorsForSessions`.

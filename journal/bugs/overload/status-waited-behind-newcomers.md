# Under TLS, `status` waited behind newcomers

> Area: overload. Status: current. Result: A question to one node lists `tidewater-session`, so its handshake does not wait.

**Found by** reading [admission](../../one-window.md) against the command's limit. No run showed a node wrongly reported as down.

**Cause.** `status` and the other commands that ask each node open a connection of their own, which offered only `h2`. A node takes that for one of etcd's clients.
With a line, it answers the handshake after 1.8 s at best, and `status` gives a node 3 s.

**Fix.** Those connections say that they are pressing. `Status` needs no admission, and any other call still waits for its turn.

**Test:** `TestStatusAsksToPassALineOfHandshakes`.

# A frozen client lost its streams after 20 s

> Area: serving. Status: current. Result: The kernel is asked whether the client's machine still answers.

**Found by** stopping a Python watcher for 27 s (public-9). etcd allows 2 h and 20 s by default, and has flags for it, which were ignored here.

**Cause.** An unanswered HTTP/2 ping stood for a dead machine. A long collection or a debugger looks the same at that level.

| Option | Verdict |
|---|---|
| Obey the flags, and keep 20 s as the default | The default stays the bug |
| etcd's default alone | A fleet that lost power would keep its connections for TCP's quarter of an hour of retransmissions. The unacknowledged ping keeps TCP's keepalive from firing |
| Ask the kernel | Chosen |

From 20 s of silence on, each check reads `TCP_INFO`. If packets are being repeated and none has been acknowledged for 15 s, the machine is dead,
and the connection closes as early as before. Otherwise the flags decide. A client that answers pings costs nothing more.

**Limits.** A paused VM acknowledges nothing, so it still counts as dead. A dead client behind a TCP proxy counts as frozen until the proxy hangs up.
Such a connection gets no events, and is shed when connections run short.

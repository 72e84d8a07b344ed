# Dialling through a slow resolver and past dead addresses

> Area: clients. Status: current. Result: A look-up takes as long as it needs, and a name's addresses are tried side by side.

A peer's dial gave one second to the look-up and all of a name's addresses together. With answers that take 1.2 s, or a first address that drops packets, no cluster formed, and nothing was logged because a time-out passed for "the peer is down". Both are ordinary after a power cut.

| Option | Verdict |
|---|---|
| A longer timeout | Any figure is too short for some resolver, and a healed link would wait on TCP's backoff |
| The look-up outside the timeout, and no more | Mends the dial. But the listener looks up the names on a certificate while the dialler waits 3 s for its greeting, and a client's call has a deadline of its own. Each retry would start from nothing. |
| A DNS library with a cache | It would bypass `nsswitch.conf`, and obey TTLs that outlive a replaced pod |
| A look-up that outlives its caller, and whose answer serves for ten times as long as it took, up to 30 s | Chosen |

A quick resolver is thus asked every time, and a slow one is waited for once. Each use of a kept answer starts a new look-up, so a changed address is seen one look-up later. Failures are not kept. The thread is not the runtime's, because a call to a peer drops its runtime and would wait for it.

Addresses are raced 250 ms apart with the families taking turns, as in RFC 8305, and each has the whole limit. The test preloads a resolver that takes 3.2 s, longer than either limit.

# A quiet Rust client

> Area: clients. Status: current. Result: Routine reads share a renewal's write, which takes a running instance from 3.7 packets a second to 2.3.

**Problem.** The aim is 2 packets a second for a running instance. A lone request takes three: itself, its answer, and the acknowledgement of that. Renewals every 2 s therefore take 1.5. The views' confirmation, its request for progress and the roll call each came on a timer of their own.

**Method.** One instance with three views, two keys, an election and a TTL of 8 s, on one node that takes a few writes a second to another key. The figures are the connection's segments both ways over 40 s, from `ss`.

| Option | Packets a second |
|---|---|
| Timers of their own | 3.65, 3.65, 3.65 |
| The reads wait for a renewal, and the connection gathers writes for 1 ms. On a busy store the request for progress goes with them | 2.25, 2.35, 2.38 |

The three parts were measured only together. Waking the readers with the renewal is not enough in principle, since the connection's task can write between them.

**What stands between that and 2.** The node answers the renewal, the read and the request for progress in separate writes. Asking for progress only with the *next* renewal would give about 2.1 (counted), but a view would then be up to 6 s old on a sound link, and stale after a gap of 4 s. That was not built.

**Cost.** A view with a limit of 10 s confirms itself after 3.3 to 4.2 s, where it did after 3.3 s. A renewal that carries reads leaves 1 to 2 ms late, and so does any other call at that moment.

**A trap.** etcd ignores a request for progress while a watch starts in the future, as it does on an idle store. So the request goes early only if the store's revision moved between the last two confirmations.

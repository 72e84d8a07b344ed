# Renewals vouched for a key whose watch was silent

> Area: clients. Status: current. Result: A session reads its keys once in each TTL.

**Found by** testers' scripts with many unread views (rust-1), with a paused node behind nginx (rust-10), and with 130 watches behind nginx (rust-11).

**How it showed.** A grant said `Held` for minutes beside its successor, a waiter never got a free lock, and `watch` printed nothing, all without an error. With 130 watches every call timed out.

**Cause.** The client tested only its connection. A watch that brought nothing was taken for a key that had not changed. Past the proxy's limit on streams, calls queued behind watches that never end.

**Fix.**

- `roll.rs`: each session reads all the keys that it holds or waits behind once in each TTL. A renewal counts for a key only within two TTLs of such a read. One TTL would put holders in doubt under load, when reads queue and renewals do not. Progress requests would not do: etcd drops them on an idle store.
- `vigil.rs`: a stream that owes an answer and brings nothing is opened again. So is a repeatable call that has no time limit. The limits are short only where replies show a proxy, since on a direct connection a repeat would add to an overload.
- Watches and renewals may not take a connection's last streams, and `nginx.conf` allows as many as a node.

**Cost.** One linearizable read for each session in each TTL, none of them in a start. One progress request for each quiet watch every 30 s, or 5 s behind a proxy, so `Watch::next` returns empty changes more often. A holder whose reads get no answer for about two TTLs is in doubt, even if its renewals do.

**Left.** etcd's own clients still cannot find a silent node behind nginx.

**Tests.** `crates/tidewater/tests/processes/library/silence.rs`.

## A watch kept meeting the silent node (rust-10)

Resuming takes two streams in turn: a read of the landmark, and the watch. With one node of three silent, nginx sends each there one time in three, and each silence makes the next wait half as long again.

After a silence behind a proxy, each step now goes out on two streams at once, which nginx gives to different nodes. The first answer wins, and the other stream is closed before it delivers anything.
An instance's watches share a second stream for this, since a spare for each would use up nginx's default of 128. Not letting the wait grow was considered, but then a node that is only slow never gets through.

Forty `watch` commands ran behind nginx 1.22 on a busy machine. A follower was paused, and a key was put. These are the times until the last watch had printed it, in five runs:

| Build | Seconds |
|---|---|
| Before | 8.4, 13.7, 14.1, 17.3, over 60 |
| After | 6.3, 6.9, 7.2, 8.9, 9.0 |

Up to 6 s of that is noticing the silence. Reads without a time limit are still repeated one at a time, since a spare would double a long list on a node that is only slow.

# Renewals vouched for a key whose watch was silent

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

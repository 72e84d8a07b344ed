# The client: when to retry, when to move, and who holds a lock

> Area: clients. Status: current. Result: A write whose outcome is unknown is never repeated.

## The problem

etcd's clients each get one of these wrong. npm's repeats writes whose outcome is unknown; Go's does so on a server-sent deadline; jetcd and npm resume a watch from a header that is ahead of what they have seen; Go's `Campaign` can tell a lapsed candidate that it won. The client also has to be a good citizen in a storm, when 40,000 copies of it make the same decision at once.

## Transport: h2, not tonic

Earlier measurements put tonic at 46 KiB a connection against h2's 33, and at three times the CPU for concurrent unary calls (both on the server side). The drill holds 40,000 connections on the same code, so the transport is a few hundred lines directly on h2. It also gave something that tonic hides: HTTP/2 says exactly when a request was *not* processed (a refused stream, or one beyond a graceful GOAWAY). Mapping those to the same status as the server's own refusal is what lets a rolling restart of five nodes finish with no write of unknown outcome.

## Slow or dead?

| Option | Why not |
|---|---|
| A timeout for each attempt, then another node | The server delays before it refuses. Every client would time out together and reconnect, turning overload into a connection storm. |
| HTTP/2 pings alone | etcd disconnects clients that ping more often than every 5 s, so finding a paused node takes up to 13 s. That is longer than an 8 s session. |
| **A health check while a call waits** | Chosen. After 0.5 s the client asks the node whether it is alive, and leaves only if that takes over 1.5 s. |

The same check comes before a connection's first use. The kernel accepts connections for a paused process, and a write sent there would have an unknown outcome for no reason. A node without a leader is left only after 2 s, or every election would move the whole fleet.

These were reasoned from etcd's behaviour, not compared by measurement.

## "In doubt" is not "lost"

Go's session ends when the TTL passes on the local clock. Here leases do not age while there is no leader, so a session often survives an outage longer than its TTL, and ending it locally would throw that away. But a holder must stop before the lease *can* expire. So there are two states: in doubt at four fifths of the TTL, counted from when the renewal was sent, and lost only on the cluster's word.

## Locks run in the client

The Lock call would be shorter, but etcd removes a waiter's key when its call is cancelled, so a waiter loses its place whenever its node dies. The client keeps the queue itself, in etcd's key layout. It reads "is my key still there" and "who is ahead" in one transaction, which closes Go's flaw.

**A wrong first guess:** that joining the queue, being "create if absent", could simply be repeated. It is applied once only while the key exists. An attempt stuck in a paused node can commit after the second attempt has won *and released*, and then the ghost key blocks the lock for as long as its session lives. No condition on a missing key can prevent that. So each claim has a key of its own, and a claim that ever had an unanswered attempt has its key deleted if it returns ([client-beliefs.md](client-beliefs.md)). `late_requests.rs` holds a request in a proxy to show it. Separate keys also mean that two tasks sharing a session exclude each other, which with etcd's recipe they do not.

A related trap: a missing key compares as revision 0, so a fence with token 0 would pass exactly when nobody holds it. It is refused in the client.

## `lock -- COMMAND`

Signalling only the child leaves `sh -c 'a; b'` running without its lock, so the command gets a process group. A background group cannot read the terminal, so the terminal is lent to it and taken back. SIGKILL comes 100 ms before the lease can expire at the latest.

# Overload and memory: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A flood on early credit took a slow follower out of service](a-flood-on-early-credit.md) | A node whose own writes are most of its backlog gets no credit early. The flooded follower lags by 0.8 s at most, where it reached 3.7 s and refused renewals | current |
| [Clients that never pause keep others out](busy-clients-kept-others-out.md) | Open. On a shared core, about 100 of 500 such clients wait over 15 s. A rule that let them in doubled a starved shard's renewal times, and was taken back | current |
| [Calls kept gigabytes outside the memory budget](calls-kept-uncounted-memory.md) | A request is charged for its decoded size before it is decoded | current |
| [A fleet that filled the voters' links lost its sessions](full-link-lost-sessions.md) | The discount for level delay is gone, and lost packets shrink the window | current |
| [A line of handshakes could take every descriptor](handshake-line-took-every-descriptor.md) | Newcomers that wait for a handshake give way while fewer than 2% of the connections are free | current |
| [Every list was finished just after its caller had given up](lists-finished-for-nobody.md) | One mechanism, `crates/flow/src/long_work.rs`, admits work to both | current |
| [Some long lists still all began at once](lists-that-passed-the-gate.md) | While four long replies share a connection, another begins only when the connection has nothing waiting to leave | current |
| [Logins steered streams to a cut-off node](login-steered-streams.md) | A cut-off node that gets such a stream sends GOAWAY, and withholds its greeting from that address for 4 s, or until it is no longer cut off | current |
| [Paths that grow by 20 ms make an idle cluster start a fleet slowly](longer-path-stalls-a-fleet.md) | Open: the change that was tried lost sessions on a narrow link | current |
| [A dead node's sessions filled the window of an idle one](moved-sessions-filled-the-window.md) | A session that resumes frees its slot after one tick. At a twentieth of the size, a failover's ready p99 is 0.5 s, from 1.0 | current |
| [Moving sessions were still passed over in one storm of five](moving-sessions-passed-over.md) | A line of moving sessions that is 1 s late gets eight times the turns, which leaves one such storm in 96 | current |
| [One idle link made four full voters send their clients away](one-idle-link-made-four-voters-shed.md) | A voter sheds clients for late links only if half of the others are well linked. A burst beside a starved voter still causes an election, and can cost sessions | current |
| [Clients with one connection stayed in a weak node's line](pollers-stayed-in-a-long-line.md) | A newcomer that checks health while its call waits may be sent on, and `load-x1` starts 70 instances a second, not 37 | current |
| [A few clients on a slow path kept others from listing](slow-path-starved-lists.md) | While replies are abandoned and the link shows no queue, a reply also stands in a second line if its address has had no slow reply for a minute | current |
| [One passing queue throttled a shard's steady events](spacing-throttled-steady-events.md) | Only deliveries well beyond the last seconds' usual rate count as a burst that is to be spread | current |
| [Under TLS, `status` waited behind newcomers](status-waited-behind-newcomers.md) | A question to one node lists `tidewater-session`, so its handshake does not wait | current |
| [Two readers could limit a node's writes for as long as they liked](two-readers-limited-a-node.md) | Only root's watches slow other clients, and each for at most 8 s on end | current |

# Clients dialled the wrong nodes while their time ran out (clients-62, clients-66)

> Area: clients. Status: current. Result: A node that was left for not serving is tried after the others.

**Found by** the check of the clients and connectors, with hundreds of holders and one fault.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| clients-66 | With two of five nodes cut off, 6 of 400 Go holders stopped and 3 sessions expired | A node with no leader greets, and only the very last was passed over, so clients went to and fro | A node that is left for not serving is tried after the others |
| clients-66 | Behind Traefik with one node cut off, 8 of 400 stopped and 6 expired | Each dial has a third's chance of that node. It holds the first renewal for nearly 3 s, which left time for two dials. In doubt the client no longer hurried | Near doubt, a node with no leader that came from the same address is left at once, for up to 8 searches in a row. The hurry goes on until the lease may expire |
| clients-62 | Behind HAProxy, with the nodes firewalled, a paused follower stopped up to 2 of 60 holders, in Go and Rust | The address that had been in use came after every learnt one | While learnt nodes are silent, it is dialled beside each further one |

None of those holders stop now. Staying a quarter of the time in place of a half was tried first, and still stopped 5 to 13 behind Traefik. Putting the given address before the learnt ones would have sent a Go client back to a node that is cut off.

**Cost.** Counted, not measured. If the whole cluster has no leader for over 2 s, a Go client with a session and one address makes up to 8 more handshakes. In an outage past doubt, a Go client makes about four more dials. One whose learnt nodes are silent makes one more for each.

**Tests.** In Go, `TestANodeThatWasLeftForNotServingIsTriedAfterTheOthers`, `TestABalancerThatPicksAnotherNodeWithoutALeaderIsTriedAgainAtOnce`, `TestASessionInDoubtHurriesUntilItMayExpire` and `TestAGivenAddressDoesNotWaitForEverySilentLearntOne`. In Rust, `a_given_endpoint_is_dialled_beside_silent_learned_ones`.

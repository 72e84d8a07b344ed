# Holders that knew only a slow node lost their locks by leaving it

**Found by** the check under load (load-1).

**How it showed.** A follower's peer links gained 200 ms each way. Of 25 `tidewater lock` holders that knew only that node, 8 kept their locks, though every renewal was answered in 0.4 s.

**Cause.** A slow node ends each stream of renewals just after an answer, so that the client moves. The client left the connection and dialled the same node. A renewal on a new connection counts only after a read of the key, which waits in the line of new clients, and a slow node admits few.

**Fix.** The Rust client and the Go module keep the connection and open only a new stream, if they know no other node and the renewal took under an eighth of the TTL. The recipes need no read after a new connection.

**Cost.** A client whose one address is a TCP balancer cannot tell that there are other nodes. It now stays on a slow node until a renewal takes an eighth of the TTL.

**The rest (clients-63, clients-65).** Found by the check of the clients. Rust came back at every renewal if its other endpoint was silent, since a dial that never ends is no failure: 18 of 25 jobs were killed. Go remembered one slow host, so it hopped between two and never read its key. Both now heed the advice at most once in 10 s, and none of those holders stop. `a_client_that_has_left_a_slow_node_stays_on_the_next_for_a_while` and `TestAClientDoesNotHopBetweenSlowNodes` show it. A client that lands on a second slow node stays there for up to 10 s, while its renewals take under an eighth of the TTL.

**What is left.** A client that knows only slow nodes, or cannot reach the others, still moves once in 10 s, and needs an admission each time.

**Tests.** `a_client_keeps_its_connection_to_a_slow_node_if_it_knows_no_other` and `TestAClientKeepsItsConnectionToASlowNodeIfItKnowsNoOther`.

# Holders that knew only a slow node lost their locks by leaving it

**Found by** the check under load (load-1).

**How it showed.** A follower's peer links gained 200 ms each way. Of 25 `tidewater lock` holders that knew only that node, 8 kept their locks, though every renewal was answered in 0.4 s.

**Cause.** A slow node ends each stream of renewals just after an answer, so that the client moves. The client left the connection and dialled the same node. A renewal on a new connection counts only after a read of the key, which waits in the line of new clients, and a slow node admits few.

**Fix.** The Rust client and the Go module keep the connection and open only a new stream, if they know no other node and the renewal took under an eighth of the TTL. The recipes need no read after a new connection.

**Cost.** A client whose one address is a TCP balancer cannot tell that there are other nodes. It now stays on a slow node until a renewal takes an eighth of the TTL.

**What is left.** A client that knows other nodes, but cannot reach them, still comes back once in 10 s, and needs an admission each time. Go used to come back without pause.

**Tests.** `a_client_keeps_its_connection_to_a_slow_node_if_it_knows_no_other` and `TestAClientKeepsItsConnectionToASlowNodeIfItKnowsNoOther`.

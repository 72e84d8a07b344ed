# Holders that knew only a slow node lost their locks by leaving it

> Area: clients. Status: current. Result: A client that knows no other node opens only a new stream.

**Found by** the check under load (load-1).

**How it showed.** A follower's peer links gained 200 ms each way. Of 25 `tidewater lock` holders that knew only that node, 8 kept their locks, though every renewal was answered in 0.4 s.

**Cause.** A slow node ends each stream of renewals just after an answer, so that the client moves. The client left the connection and dialled the same node. A renewal on a new connection counts only after a read of the key, which waits in the line of new clients, and a slow node admits few.

**Fix.** The Rust client and the Go module keep the connection and open only a new stream, if they know no other node and the renewal took under an eighth of the TTL. The recipes need no read after a new connection.

**Cost.** A client whose one address is a TCP balancer cannot tell that there are other nodes. It now stays on a slow node until a renewal takes an eighth of the TTL.

**The rest (clients-63, clients-65).** Found by the check of the clients. Rust came back at every renewal if its other endpoint was silent, since a dial that never ends is no failure: 18 of 25 jobs were killed. Go remembered one slow host, so it hopped between two and never read its key. Both now heed the advice at most once in 10 s, and none of those holders stop. `a_client_that_has_left_a_slow_node_stays_on_the_next_for_a_while` and `TestAClientDoesNotHopBetweenSlowNodes` show it. A client that lands on a second slow node stays there for up to 10 s, while its renewals take under an eighth of the TTL.

**Tests.** `a_client_keeps_its_connection_to_a_slow_node_if_it_knows_no_other` and `TestAClientKeepsItsConnectionToASlowNodeIfItKnowsNoOther`.

## Holders that know other nodes and cannot reach them (0.4/M5)

**Found by** the script of that known issue.

**How it showed.** 100 holders knew three voters and reached one, whose links took 150 to 300 ms each way. 61 to 69 lost their locks, though no lease expired.

**Cause.** Each heeded the advice once in 10 s, found no other node, and came back. They came together, and the slow node refused their reads for a second and then admitted a few at a time.

| Rule on the node, one run each | Locks lost |
|---|---|
| Refuse no call of a connection that has renewed | 68 |
| Send no session away while others wait in line | 61 |
| Both | 0. But a session that has a better node is then kept in the slow one's line |
| Admit every connection that renews | 0. But then a dead node's clients all resume at once on the slowest one |
| **Admit a new connection that renews a lease which this node sent away in the last 10 s** | 0, in three runs |

The rule is the node's, so it serves every library, and the released ones.

**Cost.** Those clients resume their watches outside the window, as fast as the node sends them away. Each still pays a handshake once in 10 s.

**Test:** `TestSlowNodeAdmitsTheSessionsThatItSentAwayAndThatComeBack`.

**What is left.** That fixes only a part. A tester (`0.4/fix17-3`) raised the script's delay from 0.15 to 0.22 s, so that renewals took 0.8 to 1.0 s. Then 19 to 32 of 100 holders lost their locks in three runs, against 90 with 0.4.0. At 0.3 and 0.4 s, 3 to 8 did. Later runs at 0.22 s on a busier machine lost 0, 57 and 73. Holders that know only that node lost none, so it probably follows from being sent away. It was not traced, and no fix was tried. The Go test checks only the admission. `tests/known-bugs/holders_reach_only_a_slow_node.py` shows the loss.

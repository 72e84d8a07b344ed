# Java and Python on one budget

> Area: clients. Status: current. Result: Both keep the shared rules of patience, but neither is as quiet as 2 packets a second.

**The problem.** Java doubled its waits only with searches, kept every slow dial, and probed a late node every 0.2 s for as long as it was late.
Python moved at every failed call. Both grew louder as a cluster grew slower. They now follow the [shared rules](../docs/clients.md#when-to-move).

These are counts from `TestRuleOfPatience`, with three endpoints. They are one run before and two after, on a very busy machine.

| Scenario | Java before | After | Python before | After |
|---|---|---|---|---|
| All nodes full for 10 s: connections held on average | 4.8 | 1.1; 1.1 | 1.0 | 1.0; 1.0 |
| Answers take 5 s: dials, and probes or knocks | 3 and 30 | 1 and 4, twice | 4 and 3 | 3 and 4, twice |
| Twelve renewals take 0.5 s: probes or knocks | 21 | 2; 3 | 4 | 3; 3 |
| Every call breaks for 10 s: dials | 28 | 5; 4 | 38 | 4; 4 |

Gone are Java's count of recent searches, its unlimited dials and its move for any call that took 5 s, and Python's budget of searches, waves of knocks and move at each failure.
Java has gained the knock, without which it could not tell a full node from a frozen one and would wait at two.

## Where they differ from Go

| Difference | Why |
|---|---|
| Python gives a call up after 5 s or ten times its patience, if that is longer, and moves. It loses its place in line | HTTP/1.1 has no probe that overtakes a call, and a TCP proxy answers knocks for a silent node. Each such move lengthens the next wait, up to 40 s. Keeping the old attempt beside the new one would grant two leases and list twice |
| Python knocks on the next node before it moves, and treats a lone address as a proxy | It has no greeting to wait for, and nothing else shows a paused node behind HAProxy |
| A Python `join` waits on two connections | The grant and the list go side by side. One at a time would cost every calm start a round trip |
| Java repeats a late read on its connection after 30 s, where no proxy shows itself | An unknown proxy may have lost it, and a grant would stay in doubt for good |
| Under TLS, Java hangs up after 10 s without a greeting | That is Netty's default for a handshake, and we know no setting of grpc-java for it. A line of 25 s cost it two places |

Both used to repeat a late renewal quickly whoever answered. They now need a proxy's header for that, as Rust and Go do, so the scenarios' proxy shows itself to all four. That [lost sessions behind other proxies](bugs/clients/proxies-that-send-no-header.md).

## Packets of a running instance

One instance with a TTL of 8 s, two keys, a leadership and one view, on one node. A firewall rule counted its packets both ways for 40 s, once for each cell, while four keys a second were put.

| The puts are | Java | Python |
|---|---|---|
| Elsewhere | 3.9, and 5.9 before | 5.2 |
| In the view | 10.8 | 10.9 |
| In the view, which is patient | 4.0 | 5.6 |

A trace showed that Java reset every stream after its answer, since ending a call's scope cancelled it. That was two packets for each call. Our first counts were 3 a second too high, because `tidewater dev` keeps views of its own.

**What stands in the way of 2.** A renewal every 2 s takes three packets with its acknowledgement, so 1.5 to 1.9 a second. The rest confirms views and keys. Python also dials for each confirmation, since only a new stream can ask for progress.
Sending Java's reads beside its renewals might save 1 a second, but gRPC gives no control over which calls share a packet, so it was not built.

## A crowd of waiters still ended Java's grants

With 1,000 waiting read locks and 100 streams, a client's other grant ended in 2 of 2 runs on a busy machine, despite the [limit of 64 long polls](bugs/leases/waiters-crowded-out-renewals.md) (0.4/java-12).
The other 936 waiters asked all at once. A node lets lasting calls have only three quarters of the streams, and counts every turn as one. It refused the rest, the refusals filled the remaining streams, and the client took them for overload and kept moving.

| Attempt | Grants that lasted | Refusals |
|---|---|---|
| At most 16 short questions at a time | 1 of 2 | Throughout |
| 24 places, shared with the creation of claims. We guessed that the first burst of writes was refused | 4 of 4, and two more runs did not get started | Throughout: 64 and 24 are still over 75 |
| **8 places, for questions only** | 3 of 3 | None |

The scenario is `crowd of waiters leaves room for renewals`. Before the fix Java had 150 questions out.

# A late session does not wait as a newcomer does

> Area: clients. Status: current. Result: Its loan pays for eight dials that ignore knocks, and it passes any silent node in an eighth of its TTL. Three ways to lose or doubt a session are gone.

**The problem.** With [one budget](client-budget.md), our clients lost sessions that 0.5.0 kept. [Quick dials](bugs/clients/a-fault-after-the-budget-was-spent.md) mended some cases, and three were left.
All had one cause: a session that was running out waited by rules made for a newcomer, who has nothing to lose.

| Fault, with a TTL of 8 s | What the client believed | Before | Now |
|---|---|---|---|
| A TCP balancer keeps two frozen nodes of five (budget-1). Of 100 Rust holders, those that gave up | A knock was answered, so this is a line. The knock had reached another node | 7, 2, 5 | 0, 0 |
| Three machines are dark for 20 s beside two frozen ones (budget-2). Of 30 Rust sessions, those lost | No port was closed, so the nodes may be starved. It waited 6.4 s at each | 6, 6 | 0, 0 |
| A site's seven replicas are cut off (budget-3). Of 80 Go sessions, those in doubt | It had moved once, so the next node's refusal was no reason to | Up to a third | 22 and 16 with hasty dials alone. 0 once the loan paid for advice too |

Each ran once more on the server with new admission and placement, with none lost or in doubt, also among 80 Rust sessions beside the Go ones.
These are real processes on a busy machine, and the earlier figures are from the entries above. [Client libraries](../docs/clients.md#when-to-move) has the rules.

## Options

| Option | Verdict |
|---|---|
| A quick dial for each dropped SYN, as for each closed port | Reasoned only. It mends budget-2, but not five frozen nodes of which three resume |
| Short waits for as long as the session is late | Tried before. A starved fleet dials once a second for each client, for good |
| **The same, but one dial is always left to its node for 6.4 s** | Chosen. A node that is only starved answers that dial's knock, and the client then waits there. So only nodes that are really silent are dialled once a second, and that costs them nothing |
| Three dials at once | Reasoned only. It pays all its handshakes even when the first node is sound |
| **Eight hasty dials, 1/32 of the TTL apart** | Chosen for the balancer. At two frozen nodes in five, all ten dials before the doubt fail once in 10,000 (counted) |

Each hasty dial adds two answers to the loan's debt. With one, a session that was late at each of 100 renewals dialled 60 times in the model, against a limit of 50.
The counting of closed ports is gone from all four libraries.

Java passed over the node of its older dial, even a silent one, so a round of four took up to 9.6 s. Two runs of the shared scenario in ten showed that.
It now passes over only the node in whose line it waits.

Python has no greeting to wait for. It knocks on the others quickly while it is late, and its extra renewals already passed a balancer.

## What it costs

`crowd:module` on the server as it was before `Attach`, in one run: none lost, 49 starts a second and 2.6 dials for each instance. Before it was 42 and 2.6, on a quiet machine.
A late client among full nodes now makes up to 14 dials in its first minute, where it made 6. Under TLS a node of 0.5.0 pays a handshake for each.

Where no knock is answered for 6.4 s, it makes 66 dials a minute, where it made 13. To see whether that feeds an overload, late fleets were played on five voters under mutual TLS.
These are single runs of `blip:module` on a busy machine. The script was changed to kill the nodes.

| Fault | Server | Earlier module | This one |
|---|---|---|---|
| 1,200 instances. Each node has 1.2% of a core for 20 s | 0.5.0 | None lost, 15 dials and knocks each, settled 8 s after | None lost, 28 each, settled 5 s after |
| 1,400 instances. All nodes are dead for 10 s, and have 15% of a core | 0.5.0 | 424 lost | 364 lost |
| The same | That module's own | 286 lost | None lost |

So a starved node gets about twice the connections, and the fleet recovered no later.

## Signals to and from the node

A client that has been served says so among its ALPN protocols, so a node need not keep it in line. grpc-java has no way to add one.
A reset knock makes the client dial the next node at once. One that has yet to be served takes advice until its patience is at the ceiling.

## A hosts file in Java

Java gets past the JVM's cache by spelling a name with other capitals. With `jdk.net.hosts.file` the JVM matches the exact spelling, so no address was ever confirmed (java-names-1).
The client now reads that file itself. Falling back on the usual spelling would have trusted an answer of up to 30 s before.

**Tests.** `TestRuleOfQuickDials`, `TestRuleOfNames`, `TestRuleOfSignals`, and the models in `go/internal/pilot` and `crates/client/src/routing`. No shared scenario has a cut-off site.

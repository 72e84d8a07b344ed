# Client libraries: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [The client: what it believes, and saying when it does not know](../client-beliefs.md) | Grants and views say when they are in doubt or stale | current |
| [One budget for a client's probes, dials and moves](../client-budget.md) | Each step doubles one patience, and only answers restore it. A live node is waited for in silence | current |
| [One specification for four clients](../client-specification.md) | One harness plays the same scenarios against all four libraries | current |
| [When each library of 0.5.0 left a node](../client-timings-of-0.5.0.md) | Each library's waits before it probes, knocks, repeats and moves | superseded |
| [The client: when to retry, when to move, and who holds a lock](../client.md) | A write whose outcome is unknown is never repeated | current |
| [Dialling through a slow resolver and past dead addresses](../dialling.md) | A look-up takes as long as it needs, and a name's addresses are tried side by side | current |
| [Why a burst's instances begin in doubt](../doubt-at-a-late-start.md) | A start that waited in line counts its lease and its views from before the wait. That is true and brief, so it stays | current |
| [The Go module on one stream](../go-module-on-one-stream.md) | A start takes one round trip and a patient instance 2 packets a second. Its CPU for a start fell by a fifth, not by half | current |
| [The Go module](../go-module.md) | `Join` takes three round trips on one connection, in place of 27 on five | current |
| [Java and Python on one budget](../java-and-python-on-one-budget.md) | Both keep the shared rules of patience, but neither is as quiet as 2 packets a second | current |
| [The Java client](../java-client.md) | A library with one connection and one thread replaces the recipes | current |
| [A late session does not wait as a newcomer does](../late-sessions-do-not-wait-in-line.md) | Its loan pays for eight dials that ignore knocks, and it passes any silent node in an eighth of its TTL. Three ways to lose or doubt a session are gone | current |
| [A Python package in place of the recipes](../python-package.md) | A typed package for blocking code and asyncio replaces the recipes | current |
| [What a Go client sends, and what its start costs](../quiet-go-client.md) | Over etcd's API and with patient views the module sends 2.9 packets a second, not the 2 aimed at. Its start costs as much CPU as before | current |
| [A quiet Rust client](../quiet-rust-client.md) | Routine reads share a renewal's write, which takes a running instance from 3.7 packets a second to 2.3 | current |
| [Resuming a compacted view](../resuming-views.md) | One transaction reads the changed entries and the bare keys of the rest | current |
| [The Rust client on one budget](../rust-client-on-one-budget.md) | Three small state machines replace its knocks on other nodes, parallel dials and probe intervals | current |
| [`join` in the Rust client](../rust-join.md) | One call starts an instance, and all its watches share a stream | current |
| [Shared names in Go, Java and Python, and their check under faults](../sharing-libraries.md) | Permits and partitions reuse each library's grants and fences | current |
| [Clients that leave a silent node](../silent-nodes.md) | A client knocks on a silent node, and moves if only another answers. One budget has replaced its timings | superseded |

# The Rust client on one budget

> Area: clients. Status: current. Result: Three small state machines replace its knocks on other nodes, parallel dials and probe intervals.

**Problem.** The Rust client had its own rules for [leaving a node](client-timings-of-0.5.0.md), with about twenty tuned times. A waiting client held several connections and kept probing. [The shared rules](../docs/clients.md#when-to-move) replace them.

| File in `routing/` | Decides, without I/O |
|---|---|
| `patience.rs` | The budget, when a probe is due, and whether advice is taken |
| `search.rs` | When to dial, knock and hang up |
| `nodes.rs` | Which endpoint is next |

`dial.rs` and `link.rs` carry that out. A name's addresses now take turns in the same search, so the second race inside each dial has gone.

## Measured

One client, by the shared scenarios, one run each. No fleet of Rust clients was run.

| Scenario | 0.5.0 | Now |
|---|---|---|
| Three full nodes for 10 s: connections held on average | 2.52 | 1.08 |
| The same: dials and knocks | 6 and 2 | 4 and 1 |
| Calls wait 5 s in line: health calls and knocks | 10 | 4 |
| Twelve renewals of 0.5 s: probes | 11 | 4 |
| Every call breaks for 10 s: dials | 51 | 8 |

## Where it differs from the Go module

**A dial counts only once the node says that it serves.** That keeps a new client's first write off a node that is cut off, and off a proxy with no node behind it. The question was a health Check, which a full node takes for an offer to be sent away. It is now a health Watch.

The first version treated "not serving" as a failed dial, with at most 0.8 s to the next. That is a handshake every 0.8 s from each client while the cluster elects, or 50,000 a second from a fleet of 40,000 (counted). Now the client stays on that stream, which says when the node serves, and other dials wait for the whole patience.

**The keepalive ping would have cost a client its place.** It went out after 5 s with a call open, also before the greeting, and closed the connection 3 s later. That did not show while a dial gave up after 5 s. Pings now begin with the node's first byte.

## Rules that were wrong

| Draft | What it would do |
|---|---|
| A late session gives up its older dial for a new one | After a long outage the whole fleet is late. Nobody would stay in a line of over 5 s until greeted |
| A late session's waits stay short until it is renewed | Where every renewal takes a third of the TTL, each client would move just before its answer, for ever |
| They stay short until the lease may have ended | Built, and replaced. The Go module's fleet showed that any lasting cap keeps a starved fleet dialling, so the hurry is one loan |

## Lost with the old rules

- The client keeps no list of nodes that have asked it to stay away. After a lost connection it may dial one of them again.
- Behind a TCP balancer, a dial that lands on a paused node looks like a place in line, since the balancer answers the knock. The next dial comes after 2 s, where it came after 0.5 s.

# Format 5

> Area: operations. Status: current. Result: Claims and private leases get a format of their own.

[Claims](claims.md) and [private leases](bugs/security/leases-of-other-users.md) were first added to format 4, which `b4e3e54a` already had. Old folders replayed alike.
But in a rolling upgrade from that build, the first write through an upgraded node stopped both other voters: "a proposal has unknown field 23".
The manual says that builds of one format may be mixed. A test had pinned format 4's bytes, and was edited to expect the new ones.

| Option | Verdict |
|---|---|
| Promise mixing only between releases | Both builds show as `0.4.0 (format 4)`, so an operator cannot tell them apart, and a mistake is an outage |
| Refuse the older build at the handshake | It needs a new number just the same, and the upgrade then needs a full stop |
| **A format of their own** | Kept. The means of [format 4](format-4.md) serve unchanged |

A proposal names `Rules::Format5` in field 23. `Join` says that its call will claim only from format 5 on: a node of format 4 would skip that field, and compute another state.
A cluster of 0.3.0 moves straight from format 3 to 5.

Tests: `a_proposal_names_no_rules_until_the_cluster_is_in_format_3` pins both formats, and `a_waiter_needs_no_claim_until_the_cluster_is_in_format_5`.
A [rolling upgrade from `b4e3e54a`](check-of-claims-and-late-writes.md) now passes. CI has no build of that commit, and does not repeat it.
The simulator passed 150 fresh seeds from 119,000,000.

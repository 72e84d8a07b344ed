# One ordinary fault stopped holders, or cost their sessions, beside healthy nodes

> Area: clients. Status: current. Result: A client dials once more whenever half of its time until doubt has gone.

**Found by** the check of the clients and connectors (clients-41 to 45). It began holders at every phase of their renewals, and struck once.

The clients paced their attempts by fixed times, whatever a session had left. Now the time until doubt sets the pace. A session that is in doubt already sets none, so a fleet is no hastier than before after a long outage.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| clients-41 | Behind Traefik, a paused follower cost 1 in 10 sessions | There was one dial for each address. The proxy sent it to the paused node, and it waited 5 or 10 s | One more dial whenever half of the time until doubt has gone, even to the same address |
| clients-41, 45 | Behind nginx, a paused follower stopped some holders, and a round trip of 1.7 s all of Go's | A late renewal's stream was given up, and its answer with it. Each new one had a third's chance of the paused node | The renewal is repeated on further streams, sooner as doubt nears, and the first answer counts |
| clients-42 | A node that was cut off stopped a fifth of its holders | It held the renewal until it missed its leader, and then got 2 s more | It gets at most half of the time until doubt |
| clients-43 | With one name for all nodes, Rust came back to a node that was cut off | The race always began at the first address | It begins after the one that was left |
| clients-44 | Outages of the promised length stopped holders, above all when packets were lost | Renewing after a third left no time to recover in, and nothing was sent between the kernel's retransmissions | Renewals after a quarter, and the dials above |
| clients-43 | With one name for all nodes, Java and Python lost every lock to one paused node | They moved only among endpoints, and a socket takes the first address that accepts | They take a name's addresses in turn |
| clients-41, 44 | Behind a proxy, or when packets were lost, Java and Python holders stopped | Growing timeouts left room for only three attempts | More renewals are sent beside the late one, ever sooner. Shorter timeouts were tried first, and stopped holders on a slow machine |

Five renewals in a TTL would also have cured clients-44, at 25,000 a second for the fleet below. The further dials cost nothing until there is a fault.

**Cost.** These are counted, not measured.

- 40,000 sessions with a TTL of 8 s renew 20,000 times a second. It was 15,000 in Rust and 16,700 in Go.
- A client that no node greets until doubt makes about seven dials, where Go made two and Rust up to three. At a TTL of 8 s, a greeting within 1.7 s of the first dial costs none.
- If the whole cluster has no leader until doubt, a client tries to move about four times, where it tried twice.
- A recipe whose renewal goes unanswered until doubt sends about seven more, each on a connection of its own. A session has one more thread.
- Behind an HTTP proxy, a renewal that takes over 1 s is sent twice or more.

**Tests.**

| Of | Go | Rust |
|---|---|---|
| Dials | `TestASilentAddressIsDialledAgainAsASessionNearsDoubt` | `a_silent_endpoint_is_dialled_again_as_a_session_nears_doubt` |
| Streams | `TestALateRenewalBehindAProxyIsRepeatedAndStillHeardOut` | `a_late_renewal_behind_a_proxy_is_repeated_and_still_heard_out` |
| No leader | `TestANodeWithoutALeaderGetsOnlyHalfOfASessionsTime` | `a_node_without_a_leader_gets_only_half_of_a_sessions_time` |
| Names | | `the_address_that_was_left_is_tried_last` |

For the recipes, "one name for all nodes" and "renewal beside a late one" in `tests/go/compat/member_test.go`.

The margin after an outage is a fraction of a second, which a test on a crowded machine cannot assert. So the rate of renewals has no test.

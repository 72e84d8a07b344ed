# `fleet` misread blocked elections, and showed false outages

> Area: discovery. Status: current. Result: Blocked elections and crashes are told apart; accidental clean stops are not.

**Found by** the tests of discovery (0.4/discovery-20) and a trial of the fleet's page (0.4/page-2, 0.4/page-3, 0.4/page-5, 0.4/page-6). fleet-2 was a known issue.

| How it showed | Cause | Fix |
|---|---|---|
| An election whose candidate waited behind a nested one was `led`, and `render` named the other's leader | Candidates queue by prefix, and both split names at the last slash | `fleet` looks at the elections below. `render` uses the resolver's rule |
| An election that a key without a lease blocks was `vacant` | Its candidates give up, and only a waiting one counted | Such a key blocks a name that has had candidates |
| Stopping one node showed empty services for a second | The other nodes' answers were 3 s old when the wait for that one ended, and its clients had moved since | They are asked again |
| Clients that a node moved to balance the load were silent | A closed connection passed for a killed process | A node does not report the end of a connection that it asked to end |
| Commands that crashed under `register` passed for a scale-down | `register` removed them as it does at a clean stop | It first writes the crash in the record, and `fleet` reads that in the history |
| A scale-down sorted above a failure, the filter hid elections, backslashes doubled, and names were cramped | Small faults of the page and the table | Each is mended |

**Cost.** A report in which a node first fails takes 0.2 s longer, and lists the sessions twice. A crash takes one more write, and a process that is killed just after a move is silent only after half its TTL.

**What was not chosen.** Counting every instance that leaves while it is failing as lost would need no mark, but many servers fail their checks on purpose before they stop.

**Left.** Part of a service that is stopped cleanly by accident has the same history as a scale-down (fleet-2). Only a stated count could tell them apart.

**Tests.** `fleet/src/tests.rs`, `fleet.rs` and `render.rs` among the tests of processes, and `tests/browser/fleet_page.js`.

# `fleet` misread blocked elections, and showed false outages

**Found by** the tests of discovery (0.4/discovery-20) and a trial of the fleet's page (0.4/page-3, 0.4/page-5, 0.4/page-6).

| How it showed | Cause | Fix |
|---|---|---|
| An election whose candidate waited behind a nested one was `led`, and `render` named the other's leader | Candidates queue by prefix, and both split names at the last slash | `fleet` looks at the elections below. `render` uses the resolver's rule |
| An election that a key without a lease blocks was `vacant` | Its candidates give up, and only a waiting one counted | Such a key blocks a name that has had candidates |
| Stopping one node showed empty services for a second | The other nodes' answers were 3 s old when the wait for that one ended, and its clients had moved since | They are asked again |
| A scale-down sorted above a failure, the filter hid elections, backslashes doubled, and names were cramped | Small faults of the page and the table | Each is mended |

**Cost.** A report in which a node first fails takes 0.2 s longer, and lists the sessions twice.

**Tests.** `fleet/src/tests.rs`, `fleet.rs` and `render.rs` among the tests of processes, and `tests/browser/fleet_page.js`.

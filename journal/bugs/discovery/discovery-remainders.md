# What was left of the bugs in discovery and `fleet`

> Area: discovery. Status: current. Result: Lists which of the remaining bugs were fixed, and why the others stay.

**Found by** the tests of discovery with real consumers (0.4/discovery-3, 0.4/discovery-5, 0.4/discovery-14, 0.4/discovery-18), a trial of the fleet's page (0.4/page-4) and a reading of the manual's caveats (0.4/M11, 0.4/M30). fleet-1, fleet-2 and fleet-3 were known issues.

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `rejectattr('stie', …)` kept every instance (0.4/discovery-5) | A mistyped attribute passed for a missing one | An instance's fields are fixed. `selectattr`, `rejectattr`, `sort`, `unique` and `groupby` refuse any other name | `templates_read_keys_services_and_leaders_and_an_id_adds_no_line` |
| So did an undefined name in a filter's test, and `map` and `sum` took any attribute (0.4/fix13-6) | Only the attribute of five filters was checked | Nine filters check their attribute and their arguments | The same |
| A saved list stayed too young after the clock was set (0.4/M30) | Its age was worked out once, at the start | The date is read at each answer, and the greater age counts | `the_age_is_corrected_once_a_clock_that_was_behind_is_set` |

## Tried, and failed

- **0.4/discovery-14.** The CNAME was given a TTL of 0, so that no cache would keep it. Unbound 1.17 still found no SRV records: it asks for A first within the same lookup, and follows the alias. Without the CNAME, the documented lookup of such a service's address stops working. Only resolving the host names in the resolver would give both, and it has no upstream.
- **0.4/discovery-3.** SIGTERM went to the first process only, and [a script with a trap then never stopped](register-never-stopped-a-script.md). `register` cannot tell a shell that waits for its child from a server that waits for its worker.

## No fix exists

Each of these is two cases that need different answers, and that leave the same evidence.

| Bug | One case | The other | What both leave |
|---|---|---|---|
| 0.4/M30 | A machine reboots in 10 s, with its clock right | It is off for an hour, and its clock is an hour behind | The same file, date and uptime, and no store to ask |
| 0.4/M11 | An etcd client revokes its lease to stop | It revokes its lease to register again | One revocation. The hold must be decided before any new registration |
| 0.4/M11 | An instance stops cleanly | It restarts | For a reader of `/services/` alone, one deletion |
| 0.4/discovery-18 | The resolver's user is deleted | Its password is changed, and traffic must go on | One error, so that a login does not tell strangers which users exist |
| 0.4/page-4 | An instance is added, and then another crashes | One crashes, and returns under a new id before its lease expires | A put, and an expiry within a TTL of it. The history has no renewals |
| fleet-1, fleet-2, fleet-3 | A service is scaled down or retired | It is shut down cleanly by accident | The same deletions |

A count that the operator states would settle the last row, and renewals in the history the one before. Both are new features.

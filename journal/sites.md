# Sites, and a leader that returns

> Area: replicas. Status: current. Result: Voters stand in the order of their sites, and the leader returns to the preferred one.

**The problem.** With three voters beside the clients and two 70 ms away, one or two crashes left a far voter leading for good, and puts went from 3 to 143 ms. A wiped voter 70 ms away took 41 s for 400 MB, where plain TCP took 11 s.

## Where the preference lives

Only the last option was built.

| Option | Outcome |
|---|---|
| In the log, set by a command | It cannot conflict. But it needs format 4, a call and a right, and a restore would bring back the lost site's name |
| A priority number on each voter | It cannot conflict either. Moving the leader's site means different edits on different machines, and sites still need names |
| The leader follows its own flag | Two voters that name each other's site pass the job to and fro |
| **A list in each voter's probes, and the most common one applies** | A list wins only by more than the number of unheard voters, so partial views cannot disagree. Older builds skip the field |

It is a list and not one site, because in 2 + 2 + 1 the lone voter should come last when the first site fails.

The return is one row of the health table, `Misplaced`. A leader that works is in no hurry, so its successor must have no symptom at all, which is stricter than being fit to lead.

## Flapping

Three seconds of health do not stop a voter that is sound until it leads. Counting each voter's lost terms would punish crashes inside the preferred site, which move nothing. Counting departures from the site misses a handover whose election the far site wins again. So every voter counts the terms that were led from a worse site, and the wait doubles with each.

The first version kept the wait that a *successful* handover had set, so five calm minutes did not reset it. The story of the crashing voter found that.

The simulator's first check for flapping passed with the backoff taken out. It connected the site for 55 heartbeats, and a return takes over 60. It now allows 90.

## Transfers

| Transfer | For each round trip, before | Now |
|---|---|---|
| A snapshot | 1 MiB | 64 requests are outstanding. The sender is unchanged, and blocks on its socket, so they cost no memory. 41 s became 11.2 s, also from senders of `d0e4c37` |
| History | 4 MiB | The same, with a new request for the next page, since only the sender knows where a page ends. It needs format 4. For 400 MB, 26 s became 11.3 s, in one run each |
| Damaged values | 64 KiB, or 256 keys | A request doubles while answers come, up to 64 blocks or 4 MiB, and starts again at one after a failure. Not timed |
| A log that is copied with no leader | 1 MiB | Unchanged. Each piece is judged against the node's log at that moment, and the proof rests on that. |
| Damaged log entries | 4 MiB | Unchanged |

A neighbour gets only one request for a snapshot until the node has caught up. It holds its own log meanwhile, but the entries come from the leader, which may have trimmed them by then. From a neighbour, the same 400 MB took 3.1 s.

## Clients

A client could be told only its site's name, and learn the nodes' sites from the cluster. But after a power cut it knows nothing, so most first dials would cross sites and then be repeated, at the worst moment. Two lists of endpoints need no question, and work through proxies.

A client knocks on only two other nodes. With its own site first, both could be dark, so the second is always remote.

## Measured

Nodes in namespaces on two cores of a busy machine, 2 + 2 + 1, 30 to 70 ms apart. 400 instances of the Go module start over 4 s with all five endpoints, and the leader's site is cut off from its peers after 2 s. Build `d0e4c37` took 14 s in a similar run. Most of that gain is from [shedding](shedding.md) and the [quick failover](quick-failover.md); the sites' own part was not measured apart.

| | Ready p99, three runs | Slowest | Longest gap between writes |
|---|---|---|---|
| No fault | 0.62, 0.44, 0.44 s | 0.68 s | 0.17 s |
| Cut off | 1.51, 1.53, 1.45 s | 4.4 s | 0.76 s |

The second site took over each time. The first led again 7.1 to 7.2 s after the link healed: its links must look prompt, which takes 3 s, before its 3 s of readiness begin.

In a mixed cluster a far voter of `d0e4c37` was elected after three crashes, and stayed. Nothing short of deposing a healthy leader could move it.

# Counting the fleet against a baseline

> Area: discovery. Status: current. Result: `tidewater fleet` takes its baseline from the store's history.

Six services were killed and four came back. `status` exited with 0 throughout. Its count of sessions first rose from 36 to 60, since dead leases count, and then the two dead services vanished without a trace. So there were two questions: who is alive, and how many there should be.

## Who is alive

| Option | Verdict |
|---|---|
| A time-to-live call for each lease | 40,000 calls for each report, nearly three times the fleet's renewals. Not built |
| Deadlines in the replicated state | One node could answer. But the lease clock stops in a power cut, so dead leases look freshly renewed afterwards, for minutes if their TTL is long. Not built |
| **What each node has heard** | Chosen. Front ends already noted each grant and renewal for `locks`. That memory is lost with the power, which is exactly right, and it knows that a killed process's connection has closed |

The price is that every node must be asked, and that the clients of one that does not answer count as silent. That errs towards "not back". The first plan used the one-off calls of `top`, which log in each time: five password hashes a second. Each node has a lasting client instead.

## The baseline

| Option | Verdict |
|---|---|
| A high-water mark in a local file | Of no use to an operator who first runs the command after the outage. The mark also doubles while dead and new instances overlap |
| A key in the store | Needs a writer that always runs, and write permission |
| The count at a fixed time ago | Wrong if that time falls in the blip, or before a young cluster began |
| **Departures in the store's history that no arrival has replaced** | Chosen. Nothing is saved, and a cut of any length is covered, since the expiries come after it |

Pairing departures with arrivals went through three rules on paper. "Any arrival after a departure" misses the usual blip, where new instances register before old leases end. "Or within a TTL before" lets instances that started or died together replace each other, which shrinks the baseline and hides a loss. The rule that is built also requires an early arrival to be younger than its predecessor and to outlive it. That cannot be known when the event arrives, so pairing is redone for each report, latest departure first.

Clean stops count as missing, because `register -- COMMAND` deregisters a crashed service cleanly, and a UPS stops a fleet cleanly. They have a state of their own, so that a scale-down fires no alert about the share that is back.

That was wrong both ways. One stopped instance of seven kept the exit code at 3 and the page amber for an hour, while a fleet that a UPS had stopped fired no alert once each service had one instance back. Now stops that leave a service empty within 5 minutes count as lost, unless most of its last instances expired. Other stops leave the fleet whole unless they are most of a service. The price: a clean shutdown of half of each service passes for a scale-down.

Pairing first used a service's longest TTL. One instance with a TTL of 600 s then let a scale-up of four hide the loss of four others 500 s later. It now uses the TTL of each arrival.

In a rolling upgrade of three nodes, a healthy fleet read as 0 of 7 back, since the upgraded node's clients had moved to the old ones. The command still says so, with its warning, but the alerts wait for expiry while a node cannot be asked.

In a drill of 800 instances the baseline stayed at exactly 800 in every report, while the store listed up to about 1,000.

## Cost

One node with 40,000 leases and 80,000 keys, an unoptimised build, two busy cores; two runs of 10 s:

| | CPU a second |
|---|---|
| The node, unwatched | 31 ms, 26 ms |
| The node, with `fleet --watch` | 43 ms, 41 ms |
| The command itself, in 68 MiB | 16 ms, 15 ms |

That is about 0.014 cores for the whole cluster, where a blip takes about 10. A single run took 0.35 s.

`scripts/bench-fleet.py` with 1,500 instances on those two cores (load average 90) could not tell the two apart. In three alternate pairs the nodes took 1.31, 1.27 and 1.21 cores unwatched, and 1.31, 1.27 and 1.30 watched. Ready p99 was 268, 541 and 1,171 ms, against 502, 1,106 and 586 ms.

# Goals and full-size measurements: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A million instances: where the voters' time goes](../a-million.md) | The target is missed. The one thread that decides commands has a fifth to a half more work than fits in the expiry | current |
| [Where a put's time goes on separate machines](../a-put-on-separate-machines.md) | A put waits in the network's queue, three times over, and not for the disk | current |
| [Apply at 400,000 and a million: joins, wake-ups and access checks](../apply-at-scale.md) | A blip of joins takes a third less of the apply thread. The stock start's puts cost what they did, and the target at a million is missed | current |
| [The baseline, and the runs behind the published figures](../baseline.md) | The first full blip passed every check, with a ready p99 of 2,900 ms | current |
| [What the fixes of format 6 cost](../cost-of-format-6.md) | A contended lock passes on 29% less often, and the ready p99 after a blackout doubles. Hails have since shortened the hand-over | superseded |
| [What the fixes cost](../cost-of-the-fixes.md) | Measures the sum of the fixes since `76c9deb` | current |
| [Figures of earlier builds](../figures-of-earlier-builds.md) | The published figures before 0.4.0 | superseded |
| [Figures of 0.4.0](../figures-of-format-4.md) | Every run of 0.4.0 beside 0.3.0 | superseded |
| [The figures that were published with 0.5.0](../figures-published-with-0.5.0.md) | Every figure of that manual, with its build and method; most are from earlier builds | current |
| [The figures that were published with 0.6.0](../figures-published-with-0.6.0.md) | Beside 0.5.0, leaderships pass on four to seventeen times sooner after a fault, and `Attach` makes a blip five times as quick. The start through etcd's API costs what it did, and most targets for CPU are missed | current |
| [Full-size runs of format 4](../full-size-runs-of-format-4.md) | Full-size runs of the changes between 0.3.0 and 0.4.0 | superseded |
| [A blip with real Go clients](../go-fleet.md) | Plays the blip with etcd's real Go client, which dials every endpoint | current |
| [Kubernetes' loads beside etcd](../kubernetes-at-full-size.md) | It holds 98,000 node leases a second for 4 s, ten times etcd, and real API servers at 5,000 nodes lose no acknowledged write. Watch lag, disk writes and renewals miss their targets | current |
| [Three load shapes from other stores' bug reports](../load-shapes.md) | Watches share round trips under logins, credit follows the path, and a quiet node frees memory | current |
| [The full-size drill after the redesign](../one-machine.md) | Every run of the full-size drill after the redesign | superseded |
| [The packets of a stock blip, by kind](../packets-of-a-stock-blip.md) | Starts and TCP's acknowledgements are most of them, so no rule for events brings etcd's client to 0.5 s on these machines | current |
| [Past saturation, after the clients' budget and riding events](../past-saturation-after-the-budget.md) | The Go module no longer feeds an overload. etcd's own client gains nothing yet | superseded |
| [What existing stores do, and what we do differently](../prior-art.md) | Counts the load of a blip, and compares existing stores against it | current |
| [Many small machines on one large one](../saturation-benchmark.md) | One machine shows the burst and the silent voters that only separate machines had shown | current |
| [Separate machines, and how far from ten times the fleet](../separate-machines.md) | The targets for 40,000 and for 400,000 instances were both missed. The restart with one window and edges have later runs | superseded |
| [Why the last starts of 400,000 are last](../slowest-edges.md) | The slowest edges lose a core or more to their hosts, and answer two to three times as late. As many of the clients' machines are as starved, and the runs cannot tell the two apart. Nothing was changed | current |
| [The finds about memory, at ten times their load](../ten-times-the-finds.md) | Runs each memory bug's script with ten times its clients or keys | current |
| [400,000 instances on edges](../tenfold-on-edges.md) | 400,000 have got through a failover on 60 edges of 4 cores, with either start and every check passing, but with the p99 missed. Some runs on starved machines lost sessions | current |
| [400,000 instances, through a failover](../tenfold.md) | 0.4.0 lost sessions at 400,000 behind tiers of replicas. Edges have since carried them | superseded |
| [The restart on separate machines, after riding events and the clients' budget](../the-restart-after-riding-and-the-budget.md) | The module's burst takes a third less time. A stock blip still sends as many packets, and those set its time | superseded |
| [The restart on separate machines, at 0.6.0](../the-restart-at-0.6.0.md) | The Go module's blip takes 0.09 s at p99, a fifth of 0.5.0's time. etcd's client gains little, and no case loses a session | current |
| [The restart on separate machines, with one window and Attach](../the-restart-with-one-window-and-attach.md) | Bursts take a half to a quarter of the time on sound machines, and no fault cost a session. A starved voter now sets the tail | superseded |
| [A blip with two voters cut off](../two-cut-off.md) | Traces a blip of 40,000 on the three voters that are left | current |
| [Where a restart's time goes](../where-the-time-goes.md) | On one machine, the blip ends when its last instance arrives | current |

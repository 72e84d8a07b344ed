# Journal

Each entry records one design decision or one bug: the problem, the options that were tried, their measurements, and what failed.
An entry describes the code at the time that it was written. The [documentation](../README.md#documentation) describes it today.

To see why Tidewater is built as it is, start with [prior art](prior-art.md), [the baseline](baseline.md), [overload](overload.md) and [the cold start](cold-start.md).
Entries name releases by commit: `76b6cf1` is 0.1.0, `76c9deb` is 0.2.0, `d0e4c37` is 0.3.0 and `bc9ab468` is 0.4.0. [patches/](patches) keeps the code of some experiments.

## Goals and full-size measurements

- [What existing stores do, and what we do differently](prior-art.md)
- [The baseline, and the runs behind the published figures](baseline.md)
- [The full-size drill after the redesign](one-machine.md)
- [Separate machines, and how far from ten times the fleet](separate-machines.md)
- [400,000 instances, through a failover](tenfold.md)
- [A blip with real Go clients](go-fleet.md)
- [A blip with two voters cut off](two-cut-off.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [Where a restart's time goes](where-the-time-goes.md)
- [Full-size runs of format 4](full-size-runs-of-format-4.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [Figures of 0.4.0](figures-of-format-4.md)
- [The finds about memory, at ten times their load](ten-times-the-finds.md)

## Consensus and failover

- [raft-rs in one module](raft-module.md)
- [Pacing rounds, and driving raft-rs](rounds.md)
- [The path of a commit and of a read](commit-path.md)
- [Replacing a leader before the election timeout](quick-failover.md)
- [A leader with a bad link](bad-link.md)
- [One model of health, and named durations](health-model.md)
- [Helping unchanged clients off a frozen node](freeze-guard.md)
- [Breaking up the node's shared state](node-structure.md)
- [The node's threads and peer links](node-threads.md)
- [Restarting every node in turn](rolling-restart.md)

## Leases and locks

- [Renewals: in the leader's memory, or in the log](renewals.md)
- [Ending the collapse at 400,000](repeated-renewals.md)
- [The lease clock under load](lease-clock-under-load.md)
- [One idle lease](idle-lease.md)
- [Grace only for the leases that need it](deferred-grace.md)
- [The floor of leadership lag after a fault](grace-floor.md)
- [The end of a large lease, and what else expiry could save](expiry.md)
- [One record of which call owns a lock's key](key-owners.md)
- [A waiter claims its key before its grant](claims.md)
- [Taking a candidate out of the line](withdrawals.md)
- [A lock's job](jobs.md)
- [Semaphores, read-write locks and partitions](sharing.md)

## Storage and starting

- [The log: one frame per sync](log.md)
- [Checkpoints: a base and a delta](checkpoints.md)
- [Keys first, values later](cold-start.md)
- [From exec to the first answer](starting.md)
- [Where a power cut's seconds went](power-cut.md)
- [A bound on replay](replay-bound.md)
- [The tree of live keys](key-tree.md)
- [Apply in a mass expiry](apply.md)
- [Deciding in order, and changing the tree on several threads](parallel-apply.md)
- [What a node spends on keeping its copy](keeping-a-copy.md)
- [One budget for the disk](disk-budget.md)
- [Full disks and large deletions](full-disks.md)
- [Freeing a full disk without a second copy](room-without-a-copy.md)
- [A check of shrinking in place, and of snapshots on old runs](check-room-without-a-copy.md)
- [A default quota that fits](default-quota.md)

## History and watches

- [History: key-indexed segments, not an LSM](history.md)
- [Reading history costs what it delivers](history-reads.md)
- [History's threads, larger chunks, and a larger expiry window](history-threads.md)
- [History as part of a node's health](history-health.md)
- [Times and causes of changes](times-and-causes.md)
- [What a watch tells its client about its place](watch-positions.md)
- [Fan-out, and what else stood between the blip and 50 ms](fan-out.md)
- [What an instance costs a shard: deliveries and lists](deliveries.md)
- [One large event and many watchers](large-events.md)
- [Sharing encoded lists](lists.md)

## Recovery and backups

- [Who a node is](identity.md)
- [Letting a node with an old or empty disk back in](old-disks.md)
- [A bare majority never passes the survey by time](bare-majority.md)
- [Repairing logs and checkpoints](repair.md)
- [Recovery's loose ends](last-copies.md)
- [Import and restore](import-and-restore.md)
- [Continuous backup](continuous-backup.md)
- [Uploaders under simulated faults](simulated-uploaders.md)
- [The backup after a takeover](backup-after-a-takeover.md)
- [Takeover](takeover.md)
- [An independent check of pruning, and of the targets for sites](check-of-sites.md)

## Overload

- [One design for overload](overload.md)
- [Admission](admission.md)
- [A line before an idle shard](reopening-admission.md)
- [Which overload mechanisms earn their place](ablation.md)
- [Why a full link collapsed, and what stops it](collapse.md)
- [What a node does when its network is full](full-network.md)
- [Distance and jitter are not overload](longer-paths.md)
- [Sending clients away from a node that cannot serve](shedding.md)
- [Write credit](write-credit.md)
- [One memory budget](memory.md)
- [One greedy client and a bystander](bad-neighbours.md)
- [Limits for tenants](tenants.md)

## Replicas and sites

- [How a replica chooses its source](replica-sources.md)
- [An edge that runs itself](tiers.md)
- [Sites, and a leader that returns](sites.md)
- [Reads without a majority](stale-reads.md)

## Serving clients

- [HTTP/2 framing of our own](http2.md)
- [An HPACK decoder of our own](hpack.md)
- [What a call allocates](calls.md)
- [A thousand clients that each wait for their answer](raw.md)
- [A shard's cost, and the Go fleet's tail](shard-cost.md)
- [The JSON gateway](gateway.md)
- [WebSocket](websocket.md)
- [Each feature through each interface](interfaces.md)

## Security

- [Where the defaults differ from etcd's, and why](safe-defaults.md)
- [Mutual TLS in a restart](tls.md)
- [Logins must not reopen the storm](logins.md)
- [What authentication and limits cost the apply thread](access-cost.md)
- [The audit stream](audit.md)

## Client libraries

- [The client: when to retry, when to move, and who holds a lock](client.md)
- [The client: what it believes, and saying when it does not know](client-beliefs.md)
- [One specification for four clients](client-specification.md)
- [`join` in the Rust client](rust-join.md)
- [The Go module](go-module.md)
- [The Java client](java-client.md)
- [Shared names in Go, Java and Python, and their check under faults](sharing-libraries.md)
- [A Python package in place of the recipes](python-package.md)
- [Dialling through a slow resolver and past dead addresses](dialling.md)
- [Clients that leave a silent node](silent-nodes.md)

## Service discovery

- [Instance records, health checks and drains](instance-records.md)
- [A resolver for programs that link no client](resolver.md)
- [xDS](xds.md)
- [Templates](render.md)
- [Counting the fleet against a baseline](fleet.md)

## Operations and releases

- [Following the guides as a new user](following-the-guides.md)
- [A log that nobody reads](logging.md)
- [Naming clients](naming-clients.md)
- [A static binary: glibc or musl](static-binary.md)
- [Format 3](format-3.md)
- [Format 4](format-4.md)
- [Format 5](format-5.md)
- [Rolling upgrades start from d0e4c37](oldest-peer.md)

## Testing

- [The simulator](simulator.md)
- [Simulating the rules of identity](simulating-identity.md)
- [Two of the simulator's checks were wrong](simulator-checks.md)
- [Six seeds in which a connected majority did not commit](simulator-stalls.md)
- [How the black-box fault test judges a run](fault-test-design.md)
- [The drill: checking 800,000 watches for less than it costs to serve them](drill.md)
- [A cheap test of scale](player.md)
- [Replicas in the storm model](storm-replicas.md)
- [A fleet behind starved replicas](starved-replicas.md)
- [Independent tests of the rules for starved replicas, and of shared names](breaking-tiers-and-sharing.md)
- [Taking chance out of the Rust tests](chance-in-rust-tests.md)
- [CI as a graph of steps with their own cores](ci-lanes.md)
- [The final check of format 4](final-check-format-4.md)
- [The final check of format 5](final-check-format-5.md)
- [An independent check of claims, late writes, private leases and load reports](check-of-claims-and-late-writes.md)
- [An independent check of format 5, the listen queue and suspended takeovers](check-of-format-5.md)
- [100,000 fresh seeds for 0.4.0](fresh-seeds-format-4.md)

## Bugs, by what found them

- [Bugs found by the comparison with etcd, real clients and fuzzing](bugs-compatibility.md)
- [Bugs found in consensus and by the simulator](bugs-consensus.md)
- [Bugs found by the black-box fault test](bugs-fault-test.md)
- [What an independent review found](bugs-review.md)
- [Bugs found in storage](bugs-storage.md)

## Bugs in commands, deployment and tests

- [Commands that gave a pipeline the wrong thing](bug-commands-in-pipelines.md)
- [The drill deleted other people's keys](bug-drill-deleted-keys.md)
- [The drill's Go-like client raised false alarms in partitions](bug-drill-false-alarm.md)
- [Nodes that could not work passed for healthy](bug-faults-that-nothing-reported.md)
- [Two tests of a lagging watcher failed on a busy machine](bug-lagging-watcher-tests.md)
- [A registration that nobody finds, and a leader that is no session](bug-names-that-mislead.md)
- [The shipped pod could not be reached over IPv6](bug-pod-unreachable-over-ipv6.md)
- [A node of `dev`, the drill or a test could find its port taken](bug-port-taken.md)
- [A position file was resumed on another cluster](bug-position-of-another-cluster.md)
- [Processes that outlived their lock or their revision](bug-processes-that-outlived-their-turn.md)
- [The nginx file missed a service, and the HAProxy file lengthened an outage](bug-proxy-files-missed-a-service.md)
- [A rollout deleted a third pod of five](bug-rollout-ended-the-majority.md)
- [`status` passed dead members, and called a survivor unreachable](bug-status-passed-dead-members.md)
- [The test of a storm failed by chance](bug-storm-test-clock.md)
- [Two small faults in the commands are open](bug-two-small-faults-in-commands.md)

## Bugs in client libraries

- [Clients dialled the wrong nodes while their time ran out](bug-clients-dialled-the-wrong-nodes.md)
- [Clients took the descriptors that the node needed](bug-clients-took-every-descriptor.md)
- [The leads that the tests of the libraries left](bug-leads-about-the-libraries.md)
- [A client with many sessions stopped its holders](bug-clients-with-many-sessions.md)
- [The C++ client gave up its watch behind a proxy that renames it](bug-cpp-client-behind-a-proxy.md)
- [In the Go module, renewals vouched for a key whose watch was silent](bug-go-silent-watch-vouched-for.md)
- [A Go instance was stuck for good, or lost its session beside healthy nodes](bug-go-stuck-or-lost.md)
- [The Go module's views skipped changes, or its watches stalled](bug-go-views-skip-or-stall.md)
- [The Go module repeated writes, or claimed more than it knew](bug-go-wrong-answers.md)
- [One ordinary fault stopped holders, or cost their sessions, beside healthy nodes](bug-holders-stopped-beside-healthy-nodes.md)
- [Holders that knew only a slow node lost their locks by leaving it](bug-holders-went-round-one-slow-node.md)
- [A Rust instance deleted its own key every 4 s](bug-instance-deleted-its-own-key.md)
- [The Java recipe kept its first certificates, and gave up a late answer](bug-java-recipe-kept-its-certificates.md)
- [A Java or Python holder worked on beside its successor](bug-recipes-deposed-holder.md)
- [The Java and Python recipes gave up on a healthy cluster](bug-recipes-gave-up.md)
- [An old Java or Python instance removed a newer one's keys](bug-recipes-newer-instance.md)
- [A Java or Python view was stale, while `silence()` said that it was current](bug-recipes-stale-view.md)
- [One renewal was repeated for ever](bug-renewal-repeated-for-ever.md)
- [The Rust client lost sessions and jobs beside healthy nodes](bug-rust-client-lost-beside-healthy-nodes.md)
- [Locks, registrations and views of the Rust client that were stuck for good](bug-rust-client-stuck-for-good.md)
- [Renewals vouched for a key whose watch was silent](bug-silent-watch-vouched-for.md)
- [A write was applied twice behind HAProxy](bug-write-repeated-behind-haproxy.md)

## Bugs in security

- [The audit stream could be drowned, or blamed the wrong user](bug-audit-records.md)
- [Certificates and tokens that passed outside their dates](bug-certificates-and-tokens-outlived.md)
- [Company certificates worked with etcd and not here](bug-company-certificates.md)
- [One user could end or keep out another's sessions](bug-leases-of-other-users.md)
- [The client port's metrics named tenants without a login](bug-metrics-named-tenants.md)
- [A revoked certificate, or one that a client had signed, was let in](bug-revocations.md)
- [Rights were checked once, or against a copy that was behind](bug-stale-rights.md)
- [A put by etcd's `Mutex` was missing from the audit stream](bug-takeover-not-audited.md)
- [A node that woke from a pause took a token that had ended](bug-token-outlives-a-pause.md)

## Bugs in backup, restore and import

- [An import let two clients hold a lock without end](bug-import-kept-lost-holders.md)
- [A lost site came back as a second cluster](bug-lost-site-returns.md)
- [A 0.1.0 replica's folder could not be backed up](bug-old-replica-never-saved.md)
- [Two holders after a restore, and falling tokens after a second import](bug-restore-and-import-tokens.md)
- [A backup passed `verify` and could not be restored; a restore dropped flags in silence](bug-restore-refusals.md)
- [Revisions of 16 digits made Lua's watches skip changes](bug-revisions-too-long-for-lua.md)
- [A log that was not the node's newest was replayed](bug-salvage-takes-the-wrong-log.md)
- [`--keep` deleted the last sound full backup](bug-pruning-trusted-names.md)
- [A time before a restore had "no changes"](bug-time-before-a-restore.md)

## Bugs in leases and locks

- [A JSON Lock call whose client had hung up took the lock](bug-abandoned-json-lock.md)
- [etcd's Go `Campaign` told a lapsed candidate that it had won](bug-lapsed-candidate.md)
- [A lock or a lease was granted after the lease had ended](bug-late-grants.md)
- [An Unlock that landed late ended the next tenure](bug-late-unlock.md)
- [A resumed node applied an abandoned write](bug-abandoned-write-applied.md)
- [An ended lease came back](bug-lease-came-back.md)
- [The guard against a waiter from a lost history had two holes](bug-lost-waiter-guard.md)
- [One Lock or Campaign call undid another with the same lease](bug-repeated-lock-calls.md)
- [A stop or a removal left waiters' keys in line, and a late withdrawal gave two holders](bug-withdrawals-at-a-stop.md)

## Bugs in identity and old disks

- [Takeovers that stopped the wrong cluster, or none](bug-takeover-stops-the-wrong-cluster.md)
- [A block-level clone gave two majorities](bug-clones.md)
- [Members that were founded again kept the cluster's id](bug-cluster-founded-again-kept-its-id.md)
- [A start took what it found for durable](bug-copies-not-synced.md)
- [A member refused to restart over its first start's flags](bug-first-start-flags.md)
- [First starts that were refused](bug-first-starts-that-etcd-accepts.md)
- [Flags and folders that disagree](bug-flags-against-folders.md)
- [A cluster was founded again beside a damaged stamp](bug-founding-beside-a-damaged-stamp.md)
- [Settings that founded a cluster by accident](bug-founding-by-default.md)
- [A voter of three took itself for the only one](bug-identity-file-lags.md)
- [A learner's stale read beside a cloned leader](bug-learner-read-beside-a-clone.md)
- [A log that was renewed on a bare mount point is renewed once more](bug-new-incarnation-after-a-late-volume.md)
- [One of a node's two disks went back in time](bug-one-disk-goes-back.md)
- [One of two voters is wiped, and both wait](bug-one-of-two-wiped.md)
- [A node that was its own majority asked nobody](bug-own-majority.md)
- [A restart during a short cut was logged as a clone](bug-restart-taken-for-a-clone.md)
- [Slips founded the wrong cluster, and `status` passed it](bug-slips-that-found-a-cluster.md)
- [A member never got its snapshot from a leader that it did not know](bug-snapshot-from-a-stranger.md)
- [One stale copy kept its vote](bug-stale-copies.md)
- [Stale restart notes, and other gaps in the new survey](bug-stale-restart-notes.md)
- [A node that was stopped just after it became ready](bug-stop-just-after-ready.md)
- [A sound voter stopped as foreign](bug-stopped-among-strangers.md)
- [A wiped founder that nobody reached served an empty store](bug-wiped-founder-founded-again.md)

## Bugs in storage and history

- ["Compacted" named a revision that was itself refused](bug-compacted-names-a-skipped-revision.md)
- [Damage that two readers found at once was never repaired from remains](bug-damage-found-twice.md)
- [A damaged log waited for a leader that needed its vote (K22, K42, open), and its repair lost writes](bug-damage-without-a-majority.md)
- [A damaged value that no peer could be asked for](bug-damaged-values.md)
- [History that a full disk dropped was never written again](bug-dropped-history.md)
- [Damage to the end of the log passed for a torn write](bug-end-of-the-log.md)
- [A read that failed once was taken for lost bytes](bug-failed-reads.md)
- [A file system that reports no size counted as full](bug-file-system-without-size.md)
- [Faults in the first fixes for full disks](bug-full-disk-regressions.md)
- [History was given up although it could have been kept](bug-history-that-could-be-kept.md)
- [The log took the room of a checkpoint that would have fitted](bug-log-took-the-checkpoints-room.md)
- [A disk that the store had filled left no way out](bug-no-way-out-of-a-full-disk.md)
- [One node's disk or clock decided for history](bug-one-disk-decides-for-history.md)
- [One full voter stopped every node's puts](bug-outgrown-voter.md)
- [A smaller node ran out of memory under another's quota](bug-quota-of-another-node.md)
- [A node was ready before it had its history](bug-ready-without-history.md)
- [Two commands named a revision that could not be used](bug-revisions-that-cannot-be-used.md)
- [A full disk refused a transaction that would have freed it](bug-transaction-on-a-full-disk.md)

## Bugs in consensus and replicas

- [A bad link kept clients waiting long after its leader had given way](bug-bad-link-stalls.md)
- [A change of members was acted on before the voters had saved it](bug-change-counted-before-it-was-saved.md)
- [A replica nine hops down was ready and could not write](bug-deep-replica.md)
- [A restarted voter took its floor from a node that could not be elected](bug-floor-that-nobody-reaches.md)
- [A follower flooded a slow link with copies of its own writes](bug-forwarded-writes-sent-many-times.md)
- [A node that answered heartbeats counted as one that works](bug-leader-that-answers-but-cannot-work.md)
- [A peer, and the scrub, read a vast deletion in one piece](bug-long-revision-for-peers.md)
- [A long list on a busy node never finished](bug-lost-wake-up.md)
- [Updates of members' URLs that were sent at once all passed the guard](bug-moves-at-once.md)
- [A follower whose large packets were lost kept coming back](bug-mute-that-lapsed.md)
- [A leader gave way because its log began a new segment](bug-new-segment-deposed-the-leader.md)
- [No snapshot came from a peer that could not be dialled](bug-peer-that-cannot-be-dialled.md)
- [Replicas kept slow sources, hid slow links, and made overload worse](bug-replicas-misjudged.md)
- [Replicas that were all behind sent their clients to each other](bug-replicas-shed-together.md)
- [`kick`, `top` and `locks` left out a silent replica](bug-silent-replica-left-out.md)
- [Slow syncs on every voter split the vote, and kept dead leases for a minute](bug-slow-disks-everywhere.md)
- [Resident memory doubled on a snapshot](bug-snapshot-doubles-memory.md)
- [A watch waits for history that only a silent member may hold](bug-watch-waits-for-a-silent-member.md)

## Bugs in serving clients

- [A stale read's age left out a suspend](bug-age-left-out-a-suspend.md)
- [A deadline inside a long reply came back as Internal](bug-deadline-inside-a-reply.md)
- [Deferred grace cost live holders their leases](bug-deferred-grace.md)
- [An overtaken load report delayed an expiry](bug-overtaken-load-report.md)
- [A replica that had moved still counted at its former source](bug-late-load-reports.md)
- [Holders that connect only to renew got no grace](bug-holders-without-a-connection.md)
- [Errors and exit codes that denied an applied write](bug-errors-that-denied-a-write.md)
- [Real clients waited behind handshakes and passwords](bug-floods-of-handshakes-and-logins.md)
- [A frozen client lost its streams after 20 s](bug-frozen-client-lost-its-streams.md)
- [The gateway rounded large numbers, and took a field twice](bug-json-rounded-numbers.md)
- [The quota and limits refused what fitted, and rules kept what they should have dropped](bug-limits-refused-what-fitted.md)
- [A large revision or reply was built for each reader, outside the budget](bug-long-replies-and-revisions.md)
- [Thousands of long messages kept a shard from its renewals](bug-long-sends-crowd-out-renewals.md)
- [Checking a long transaction took deletions times puts](bug-long-transaction-check.md)
- [Limits that were loosened after a failure](bug-loosened-limits.md)
- [The memory limit was read once](bug-memory-limit-read-once.md)
- [Sessions that moved were passed over in the line of handshakes](bug-moving-sessions-passed-over.md)
- [`kick` and `top` could fail just after a start](bug-question-before-shard.md)
- [A quiet watch could not resume](bug-quiet-watch-cannot-resume.md)
- [A write whose reply was too long was called "not applied"](bug-reply-too-long-denied-its-write.md)
- [Unread streams silenced their neighbours, and slow clients passed for stopped ones](bug-slow-and-unread-streams.md)
- [A starting node left a slow probe unanswered](bug-slow-probe.md)
- [Slow watchers of large revisions starved a fast one](bug-slow-watchers-took-all-the-room.md)
- [A node whose disk hung did not exit on SIGTERM](bug-stop-on-a-hung-disk.md)
- [Connections and waiting calls that nothing bounded](bug-unbounded-connections-and-calls.md)
- [Renewals, watches and backups that nothing bounded](bug-uncounted-client-state.md)
- [One vast command holds up every other write](bug-vast-command-holds-apply.md)
- [A stale read over WebSocket looked current](bug-websocket-stale-read.md)
- [Work was weighed by a request's bytes, not by its effect](bug-work-by-effect.md)

## Format 6, and the bugs found in 0.4.0

- [What the fixes of format 6 cost](cost-of-format-6.md)
- [Format 6](format-6.md)
- [An old site that lives in the simulator](simulated-old-site.md)
- [Three new checks, run on 0.4.0](new-checks-on-0.4.0.md)
- [A replica caught up slowly after a pause](starved-replica-lost-a-session.md)
- [A dead waiter blocked its name for good](bug-abandoned-waiters.md)
- [Another local user steered the membership](bug-another-users-refusal.md)
- [The fix for wrong clocks broke backups that had worked](bug-archive-asked-too-much-of-clocks.md)
- [One wrong clock spoiled an archive](bug-archive-dated-by-one-clock.md)
- [One damaged full backup could leave nothing to restore](bug-archive-had-no-spare.md)
- [An archive that had lost its newest objects restored an older state](bug-archive-lost-its-end.md)
- [A slow link stopped the backup for good](bug-backup-over-slow-links.md)
- [Voters with certificates replicated in the clear](bug-certificates-beside-plain-urls.md)
- [Dead machines' HTTP/1 watches locked the returning fleet out](bug-dead-http-1-clients-stayed.md)
- [Rust's `deregister` left an instance listed while its session held a lock](bug-deregister-waited-for-a-lock.md)
- [One GET ended the resolver](bug-duration-that-panicked.md)
- [Health checks passed on a node that had nothing (0.4/upgrade-1, 0.4/upgrade-4)](bug-empty-node-passes-checks.md)
- [Filtered watches that caught up stalled their node](bug-filtered-watches-stalled-a-node.md)
- [Followers that were away in turn caused an election (0.4/raft-4)](bug-followers-away-in-turn.md)
- [A takeover's founder served too soon](bug-founder-opens-too-soon.md)
- [A fleet that filled the voters' links lost its sessions](bug-full-link-lost-sessions.md)
- [A grant said that it was held after a suspend or a fork](bug-grants-after-suspend-or-fork.md)
- [Two clusters served with every link up, or a rehearsal stopped production](bug-guesses-at-succession.md)
- [Jobs ran beside their successors, because they were found by listing `/proc`](bug-jobs-were-found-by-listing-proc.md)
- [A lapsed candidate still won with an empty or a very long value](bug-lapsed-candidates-that-still-won.md)
- [The last saved writes before a takeover could not be restored](bug-last-writes-before-a-gap.md)
- [A sound majority committed nothing behind its leader (0.4/raft-2)](bug-leader-that-commits-nothing.md)
- [A leader's clock is wrong only between two readings](bug-leaders-clock-between-runs.md)
- [Leaving let a lock go under its work, hung, or released nothing](bug-leaving-under-a-lock.md)
- [A replica never served again after a second link in its name](bug-link-that-lost-its-slot.md)
- [Every list was finished just after its caller had given up](bug-lists-finished-for-nobody.md)
- [The next checkpoint lost its room, and then nothing committed](bug-next-checkpoint-has-no-room.md)
- [No alert fired for a backup that had never worked](bug-no-alert-without-a-backup.md)
- [Observe skipped a leader](bug-observer-skipped-a-leader.md)
- [Old waiters and holders got past a restore's guards](bug-old-waiters-and-holders.md)
- [A paused site served when it resumed after a takeover](bug-paused-site-serves.md)
- [Paused watchers kept a live one from its large revisions](bug-paused-watchers-kept-large-revisions.md)
- [Pipelined writes that waited out a pause undid a later write](bug-pipelined-writes-landed-late.md)
- [Two restores that the new guards spoiled](bug-restores-after-the-new-guards.md)
- [The resolver admitted an expired certificate again](bug-resumed-session-outlived-its-certificate.md)
- [One client's searches by age cost others their sessions](bug-search-by-age-held-a-shard.md)
- [A short copy of the log was served (0.4/tools2-1, 0.4/tools2-5)](bug-short-copy-of-the-log.md)
- [Silent connections kept probes and peers out](bug-silent-connections-held-a-listener.md)
- [One command that was slow to die made `assign` kill all the others](bug-slow-command-killed-the-others.md)
- [Spring's locks hung, or had two holders](bug-spring-locks.md)
- [Old disks passed the survey (0.4/raft-1, 0.4/raft-3, 0.4/M2, 0.4/M8, 0.4/J7)](bug-survey-took-silence-for-proof.md)
- [Four smaller faults around a takeover](bug-takeover-small-wrongs.md)
- [A takeover threw away the operator's files, and advised throwing away the best log](bug-takeover-throws-files-away.md)
- [Tokens fell, and holds ended early, in chains of restores and takeovers](bug-three-rules-for-the-jump.md)
- [Pollers were all refused a free lock, and the libraries judged queues differently](bug-tries-refused-a-free-lock.md)
- [Two quick nodes outvoted three, and `--keep` deleted the past](bug-two-quick-clocks.md)
- [Members that started before their volumes founded an empty cluster (0.4/M1)](bug-unmounted-founders.md)
- [The uploader stopped, or leaked, while it looked healthy](bug-uploader-stopped-or-leaked.md)
- [A lock was granted while its name's partitions had owners](bug-lock-beside-partitions.md)
- [A worker that did not ask left its share without an owner](bug-idle-worker-kept-its-share.md)
- [Any writer could end root's lease while it had no keys](bug-roots-lease-was-open.md)
- [The same `--min-revision`, given twice, made tokens fall](bug-same-floor-twice.md)
- [A restore with no stated purpose stopped production, or served beside it](bug-restore-without-a-purpose.md)
- [`--keep` guessed at leaps from the waits between full backups](bug-one-leap-deleted.md)
- [One clock still named seconds: the leader's, or a machine's that counted twice](bug-one-clock-dated-the-log.md)
- [Six smaller faults of backups](bug-archive-small-faults.md)
- [Instances mistook whose key it was](bug-whose-key-it-is.md)
- [Libraries passed stale data for fresh, or misread an answer](bug-libraries-answered-wrongly.md)
- [Work ended for good after a passing fault](bug-work-ended-after-a-passing-fault.md)
- [Go and Python clients lost sessions, or were stuck, beside healthy nodes](bug-clients-stuck-beside-healthy-nodes.md)
- [Calls kept gigabytes outside the memory budget](bug-calls-kept-uncounted-memory.md)
- [Watch streams that stopped in mid-request blocked others' long puts](bug-stuck-watches-kept-uploads.md)
- [A reset cut off the replies of writes that had been applied](bug-reset-cut-replies-off.md)
- [A cut-off node's term kept Patroni from failing over](bug-header-showed-a-leaderless-term.md)
- [Under `ulimit -v` a node aborted at a third of its quota](bug-arenas-filled-address-space.md)
- [A restore ended the calls to a site that was lost before](bug-restore-forgot-the-lost-site.md)
- [Old folders that were copied over the present ones were served](bug-copied-over-in-place.md)
- [Waiters of other recipes won after their keys had gone](bug-other-recipes-waiters-won.md)
- [One xDS request held up every other client](bug-xds-request-held-the-resolver.md)
- [Replicas that were seeded from one folder shared an id](bug-replicas-shared-an-id.md)
- [A distant voter with a new disk got no vote under load](bug-distant-voter-got-no-vote.md)
- [Five steps of the manual failed](bug-steps-of-the-upgrade-guide.md)
- [Starved nodes abstained, so the lease clock ran on](bug-starved-nodes-abstained.md)
- [A checkpoint that failed once could lose its room for good](bug-checkpoint-gave-up-its-room.md)
- [Lists mixed revisions, and holds and baselines counted the wrong instances](bug-holds-and-baselines.md)
- [The log was trimmed before the uploader had it](bug-log-trimmed-under-the-uploader.md)
- [An uploader began a new archive on the disk below its volume](bug-archive-below-its-volume.md)
- [After two takeovers the archive was refused](bug-archive-after-two-takeovers.md)
- [A tenant's limit on watches stopped two commands that only read](bug-reads-took-a-watch.md)
- [Dependencies had open advisories](bug-advisories.md)
- [A leader that lost large packets stayed, or handed over to its neighbour](bug-site-lost-large-packets.md)
- [A replica kept leaving the only source that took its writes](bug-replica-left-its-only-source.md)
- [HAProxy, Envoy, unbound and templates got something else than was meant](bug-consumers-got-something-else.md)
- [`fleet` misread blocked elections, and showed false outages](bug-fleet-misread-elections-and-nodes.md)
- [A few clients on a slow path kept others from listing](bug-slow-path-starved-lists.md)
- [A small node with many cores aborted within its quota](bug-arenas-outgrew-a-small-node.md)
- [A slow backup could run a full node out of memory](bug-backup-kept-replaced-values.md)
- [Health checks misjudged services or left processes, and a reload killed workers](bug-checks-and-commands-misjudged.md)
- [Four ways in which a successor did not stop the old site](bug-old-site-across-releases.md)
- [An import did not note the TTLs of its locks](bug-import-forgot-lock-ttls.md)
- [A full or stalled log ended or froze the commands that run as services](bug-services-waited-for-their-output.md)
- [Java and its Spring starter failed in documented use](bug-java-and-spring-in-plain-use.md)
- [Java and Python gave up data that was still arriving](bug-downloads-began-again.md)
- [A full disk went unnoticed on a file system that reports no size](bug-full-disk-without-a-size.md)
- [A removed member's certificate attached a replica, and read everything](bug-removed-member-read-everything.md)
- [An outage of the store just after a restart doubled `fleet`'s baseline](bug-baseline-doubled-by-an-outage.md)
- [Tidewater's own watches ended at a takeover](bug-own-watches-ended-at-a-takeover.md)
- [Members on copied folders could not take over, and displaced their originals](bug-copies-had-no-way-out.md)
- [A pipeline that was longer than the receive buffer landed late](bug-long-pipeline-landed-late.md)
- [Leases that seemed to expire past the bound had the most slack](late-expiries-were-slack.md)
- [A waiting node listed a running member as absent](bug-running-member-listed-as-absent.md)
- [The node that was read reported its clock's steps, and not the one that dated the log](bug-wrong-node-reported-a-step.md)
- [The archive's new guards got in the way of plain use](bug-archive-guards-in-plain-use.md)
- [Holds ended at a takeover, began after a cut, or ran over](bug-holds-at-a-takeover-or-a-cut.md)
- [Commands quit at a limit, waited for a body, or passed a mistyped name](bug-commands-quit-or-passed-a-mistake.md)
- [The new rule for holds emptied a list, ended a hold and froze a file](bug-holds-after-the-new-rule.md)
- [A node with under 4 GiB did not start without /proc](bug-small-node-needed-proc.md)
- [`register` never stopped a script that had a trap](bug-register-never-stopped-a-script.md)
- [A refused worker was never passed over, or came back at once](bug-refused-worker-was-not-passed-over.md)
- [A view lacked changes after a moment of low memory](bug-view-skips-a-change-when-memory-is-short.md)
- [The bar on a removed member's certificate kept a successor out](bug-bar-kept-a-successor-out.md)
- [Leaving deleted puts that it should have kept, and missed keys that it should have deleted](bug-leaving-and-late-puts.md)
- [A Java snapshot's age left out a suspend](bug-java-age-left-out-a-suspend.md)
- [A clock that nothing had confirmed named seconds](bug-clock-that-nothing-confirmed.md)
- [One voter's full disk kept every instance from starting](bug-one-full-voter-stopped-sessions.md)
- [A watch waits for history that only a silent member may have](bug-watch-waits-for-a-silent-member.md)
- [A resolver's restart dropped held instances after a compaction or an upgrade](bug-holds-across-a-compaction.md)
- [`register` cut a server's stop short](bug-register-cut-a-stop-short.md)
- [What was left of the bugs in discovery and `fleet`](bug-discovery-remainders.md)
- [What is left of the bugs in locks](bug-lock-remainders.md)
- [A signal hung a blocking Python client, or left its lock taken](bug-signals-hung-python.md)
- [Very many waiting read locks ended a client's other grants](bug-waiters-crowded-out-renewals.md)
- [A mute watch kept Rust and Go views stale for 75 s](bug-mute-watch-kept-views-stale.md)
- [On a thin uplink, Go ended a long write to a healthy node](bug-go-ended-a-long-upload.md)
- [A new program with a new etcd client and the dial options did not build](bug-dial-options-did-not-build.md)
- [A stranger's chain cost up to 100 signature checks](bug-strangers-chain.md)
- [The second of two upgrades hung at its first node](bug-second-upgrade-hung.md)
- [Whoever can write to an archive can forge a backup](bug-forged-backup.md)
- [A restore at a moved founder's first address stopped nobody](bug-restore-at-a-former-address.md)
- [A takeover on a cloned machine stopped production](bug-takeover-guessed-its-purpose.md)
- [A half-filled 0.1.0 replica was saved with only a warning](bug-old-replica-saved-unasked.md)
- [Tokens after a late first start, or after a file that predates a jump](bug-first-start-long-after-the-epoch.md)
- [Giving a member a trial's address stopped the cluster](bug-member-given-a-trials-address.md)
- [Survivors could not take over again once their founder had died](bug-stranded-survivors.md)
- [A takeover dropped history that a survivor had](bug-takeover-dropped-a-survivors-history.md)
- [A survivor exited on a log disk at `log/`, or on a damaged record](bug-survivors-files.md)
- [Lua's watches skipped changes where revisions stay long](bug-lua-skipped-changes.md)
- [The old majority served before its successor's call arrived](bug-old-majority-before-the-call.md)
- [More ways in which old copies passed for originals](bug-copies-that-passed-for-originals.md)
- [A copy from a full disk passed for current (partly open)](bug-copy-from-a-full-disk.md)
- [A live worker is passed over at once (open)](bug-live-worker-passed-over.md)
- [Two volumes of one size pass for one disk (open)](bug-two-volumes-of-one-size.md)
- [After a power cut, a bare majority waits (open, with a proof)](bug-bare-majority-waits.md)
- [Two of three voters never committed if the leader was lost during a promotion](bug-leader-lost-in-a-promotion.md)
- [After an old image had been started, a bare majority waited (partly open, with a proof)](bug-old-image-displaces-its-original.md)
- [Two founding records after a wipe: listed, but already fixed](bug-two-founding-records.md)
- [One pause or cut lengthened a node's leases by up to 5 s (partly open)](bug-slack-after-an-outage.md)
- [A killed guard stayed dead, and a second pausing leader stayed](bug-second-fault-was-not-mended.md)
- [A silent node without clients gave no grace](bug-idle-node-gave-no-grace.md)
- [A cut-off replica took new clients for 3 s](bug-cut-off-replica-took-clients.md)
- [A rebooted voter copied a distant log at 1 MiB for each round trip](bug-slow-copy-of-a-distant-log.md)
- [A slow checkpoint could run a full node out of memory](bug-checkpoint-kept-replaced-values.md)
- [A node did not start in the middle of shrinking a run on btrfs](bug-shrinking-on-a-copy-on-write-disk.md)
- [A guest on a slow path was never moved while the followers had queues](bug-guest-on-a-slow-path.md)
- [A rebooted voter could not copy a log over a link that drops large packets](bug-log-behind-a-narrow-link.md)
- [A node with less memory than the others can run out of it](bug-node-with-less-memory.md)
- [Partitions were recalled in a full store, and not given back under a limit](bug-partitions-in-a-full-store.md)
- [Writes were lost on the way to the leader, and nobody said so](bug-lost-writes-that-nobody-reported.md)
- [History without dates passed for crashes of the present](bug-holds-from-undated-history.md)
- [After a takeover, `fleet` said that all were back](bug-fleet-after-a-takeover.md)
- [The leader gave way when every disk stalled at once](bug-election-when-every-disk-stalls.md)
- [After an accepted loss, history gave the lost writes in place of new ones](bug-lost-history-shadowed-new-writes.md)
- [Sessions of 8 s were lost when every sync began to take 1.5 s](bug-renewal-waited-for-four-syncs.md)
- [A stop beside paused voters took 20 s, and blamed the disk](bug-stop-beside-paused-voters.md)
- [Data volumes that are mounted after 2 GiB of writes leave no node serving (open)](bug-late-volumes-after-2-gib.md)
- [Where inode numbers change at a mount, a reboot passes for a copy (partly open)](bug-reboot-passes-for-a-copy.md)
- [A leader stays on a slow uplink with a short queue (partly open)](bug-leader-on-a-slow-uplink.md)
- [A dead waiter blocked a shared name](bug-dead-waiter-on-a-shared-name.md)
- [Two waiters that read nothing cost those behind them their places](bug-two-slow-waiters-passed-for-a-dead-node.md)
- [A log that was moved off a full disk left no trace](bug-move-off-a-full-disk-left-no-trace.md)
- [Some long lists still all began at once](bug-lists-that-passed-the-gate.md)
- [Storms with memory or history short](storms-short-of-memory-or-history.md)
- [Paths that grow by 20 ms make an idle cluster start a fleet slowly](bug-longer-path-stalls-a-fleet.md)
- [A replica without sources reported a leader, and ignored a successor](bug-replica-kept-its-leader.md)
- [A restore refused an inner log disk, and left its mark behind](bug-restores-folder.md)
- [After a full heap, a Java instance stayed unlisted or stale for good](bug-java-stuck-after-a-full-heap.md)
- [Hundreds of busy partitions starved a blocking Python client](bug-busy-partitions-starved-python.md)
- [A record that could get no watch never saw that its listing was gone](bug-record-trusted-a-stale-view.md)
- [Tests for the last open bugs that had none](tests-for-the-last-open-bugs.md)
- [Go and Java took a reset stream for a rejection](bug-reset-counted-as-rejection.md)
- [Tidewater's own watches end at an import (open)](bug-watches-end-at-an-import.md)
- [A founder that was back on an empty disk blocked `takeover --abandon`](bug-wiped-founder-blocks-abandon.md)
- [An old site served for good once its certificates were revoked](bug-revocation-kept-the-old-site-alive.md)
- [After one takeover, no takeover ran on copies of its members](bug-second-takeover-on-copies.md)
- [A takeover inside a rehearsal lifted the guard on its backups](bug-rehearsals-heir-passed-for-real.md)
- [An old disk voted twice in a term, after a kill just as it passed its survey](bug-note-before-the-forfeited-vote.md)
- [A change of members seemed refused, and a new member reported lost disks](bug-two-wrong-words-about-members.md)
- [100,000 fresh seeds for 0.5.0, and the finds again](fresh-seeds-format-6.md)
- [A cut longer than `--hold` emptied a live service's list](bug-cut-emptied-a-list.md)
- [The successor of a takeover that 0.4.0 made spares lost members that it does not trust](bug-older-successor-spares-untrusted-members.md)
- [Python's `lead` and `assign` ended wrongly after a failure of their work](bug-pythons-ends-of-work.md)
- [Python and Java dialled an address that a sound name had left](bug-redial-without-a-look-up.md)
- [A voter whose name server was silent passed for dead](bug-silent-name-server-passed-for-a-dead-voter.md)
- [Five failures on a crowded machine](failures-on-a-crowded-machine.md)
- [Ten failures that had no trace](untraced-failures.md)
- [Logins steered streams to a cut-off node](bug-login-steered-streams.md)
- [Replicas that stayed behind stopped holding the lease clock](bug-outrun-replicas-stopped-counting.md)

# What the test harnesses of 0.5.0 play and check

> Area: testing. Status: current. Result: A catalogue of the faults, checks and scenarios of each harness, as released.

[Testing](../docs/internals/testing.md) says how to run them. This is their state at `25792395`.

## Tests of timing

Assert a timing rule exactly in simulated time. A test on real processes then shows that the rule is wired in, with a margin for the machine. Such a test must have its cores to itself: in `tests/go/faults` it does not call `t.Parallel`, and in `tests/go/front` it uses `newSerialRig`. Wait for a condition, and sleep only to give a fault its length, or to see that something does not happen.

| Rule | In simulated time | On real processes |
|---|---|---|
| Load alone causes no election and costs no session | The simulator's runs without faults; every storm scenario | The callers of `undisturbed`, `Known25` |
| A flood holds up no renewal and no other client | `flow::credit`, `flow::fair_queue`; the storms with floods | `OverloadBrings…`, `RenewalOvertakes…`, `HandshakeFlood…` |
| Slow disks or links on every node cause no election | The stories in `elections`, `links` and `expiry_bounds` | `SlowDisksCost…`, `LeaderStays…` |
| A leader with a bad link gives way | The stories in `links` | `LeaderWithABadLinkGivesWay` |
| An expiry is late only within its [bound](../docs/guarantees.md#how-late-a-lease-can-expire) | The stories in `expiry_bounds`, `lease_clock` and `mass_expiry`; `flow::freshness` | `expiry_test.go`, `MassExpiryOnCrowdedCores…`, `SlowReaderDoesNotLengthen…` |
| A storm is served a few clients at a time | The storm crate's `admission` tests | `StormIsServedAFewAtATime` |
| A fleet starts with memory or history short | The storm crate's `shortages` tests | `FleetStartsWhile…` |
| Slow commits are not taken for load, and a late store admits its fleet | The storms "130 ms commits" and "late store" | `SlowCommitsAdmitAFleet`, the drill's tests |
| On a full link, clients keep their places and events are held for at most 3 s | `flow::starts`, `flow::deliveries` | `FullLink…`, `EventsStayTimely…` |
| Stalled readers cost bounded memory and hold up nobody | `flow::memory` | `front/unread_test.go`, `Known14` |

The simulators do not run the server's own request handling, so its CPU cost is checked only on real processes: by `Known13`, `Known26`, `VastDeletion…` and `RenewalPassesThousands…`.

# The simulator

## What runs

| Shipping code | Simulated |
|---|---|
| The consensus core, with every message encoded and decoded, and its driver, which releases reads and answers writes | The network |
| Founding, joining, log repair, recovery, voting before the checkpoint is read, apply, checkpoints, loading and merging values, snapshots, log trimming, backfill, audit, automatic compaction | The threads, whose steps interleave at random |
| The state machine: keys, transactions, leases, the lock queue, and the decisions of Lock and Campaign calls: joining, releasing and withdrawing | Clients, and the front end |
| Write admission: the voters' least quota, and refusing puts for full disks. The checks before a change of members | Links between members, which are noticed every 250 ms |
| [Parallel apply](../docs/internals/architecture.md#parallel-apply), with batches of a few keys. Only `--scenario crowds` has enough keys for the tree to be cut | Its helpers, whose jobs run one at a time in a random order |
| A lease's slack and the freshness of its acknowledgement; repeated renewals that are not logged; the pacing of expiry | The CPU time that apply reports, and an overloaded front end's lag |
| The log, checkpoint files and history | The disk, in memory, with unsynced sectors and names tracked |
| The export and replay of a continuous backup. In `--scenario uploaders`, also three uploaders and restores | The bucket, the uploaders' calls, and the dates of entries |
| Watch cursors | Monotonic clocks, from 10% slow to 0.1% fast |

A seed picks one to five voters and up to two replicas, whether some or all of the voters start from a restore, whether logs have disks of their own, the network's latency, and every size limit. One in six of those with up to three voters adds 5 to 12 replicas that arrange their own tiers, and must have settled in them by the end. Limits are a few kilobytes, so that seconds of load fill queues, roll segments and force snapshots.

## A run

1. **Faults**, for 12 s under load. One seed in fifty has none, and must see one election and lose no session.
2. **A majority is healed**, and as many members as may be lost stay down or cut off. With five voters or more, one of those may keep a single link. Each healed member must commit a write within 30 s. The operator vouches for a disk only if it has lost nothing, and its node has no restart note and only a bare majority, not counting copies and old logs. The operator accepts a copy only if it is current.
3. **Everything is healed.** In one seed of three the leader's data disk or apply may then hang, or its links lose large packets, and the others must still commit. As often, the leader then dies, and the one follower with its last entries reaches only a voter that reboots. The other three of five must commit. The load stops. Every lease must expire, every node must catch up with all its history, and every watch must reach the end.
4. **Up to two nodes stay overloaded**, at most half of all. An abandoned lease must expire within [the bound](../docs/guarantees.md#how-late-a-lease-can-expire). Then every voter is killed or loses power, and [just enough](../docs/guarantees.md#after-a-restart-or-a-power-cut) come back. They must serve, though nobody vouches. In `late-boots`, two holders of the last writes are then rolled back, one of them beside its restart note, and nothing may be lost.
5. **A history is abandoned**, in one seed of six with at least three voters. All nodes but one are silently rolled back, and write on without it. That one must answer nobody, stop at every start and keep its writes, and the others must go on.

One seed in four is *reckless*: it loses data on any number of nodes. It heals everything after the first stage, runs for 8 s more, and checks safety alone.

## Faults

Each seed draws its own subset. A third of the seeds also strike a node at a step of the founding, or just as it votes, is elected, or logs a change of membership.

| Where | Faults |
|---|---|
| Messages | Lost, repeated, reordered, up to 8 s late; links stalled, or losing only large packets; paths up to nine heartbeats longer; false reports of a reset or a refusal |
| Partitions | One node, two sides, one-way, and random links |
| Processes | Killed, paused singly or two at once, stuttering, woken after being deposed, apply stalled, front end lagging, several reporting overload |
| Power | Cut on one node or all, losing the restart note, and losing or tearing unsynced writes; with one disk rolled back and the other holders of its last writes booting 4 to 10 s late; also inside a log sync, a checkpoint, a snapshot transfer, history upkeep or recovery |
| Disks | Slow, stalled, hung beside a sound log, full, a failed sync, damaged bytes, unreadable sectors, checkpoints or runs of values lost, a checkpoint of format 1 |
| Folders: the data, the log or both | Wiped; rolled back silently or as a copy; mounted late, perhaps after the node has been replaced; from an earlier cluster with the same flags; restored again |
| Most nodes at once | Volumes late, checkpoints lost, each log damaged in a different frame, moved to new disks |
| Twins | A second process for a member, empty or on a copy, which only some peers find. The network may split between the two just as the voters change, and other faults may pause for 5 s to let that play out. |
| Clocks | Stepped forward by up to a day, or held still, which is how a step back shows |
| Operator | Members added, promoted, updated and removed; leadership moved, also to a voter that was added while another was away |

Crashes, pauses and partitions are unlimited. Loss of data stays within [the limit](../docs/guarantees.md#the-limit):

| Loss | Ordinary seed | Reckless seed |
|---|---|---|
| Any kind | A minority at a time | Any number |
| Old copies | A minority | A minority |
| Silent rollbacks | One at a time, counting damage that passes for a torn write | None, nor damage that passes for a torn write |
| Founders with both folders empty | All but one | All but one |

A copied folder counts as lost until its node has recorded that it has caught up. In an ordinary seed, a fault on most nodes strikes only a whole cluster and leaves every write somewhere, and the cluster must recover.

## Checks

The first node to call an entry committed defines it, for an oracle that keeps the one true log and history.

- **P1.** Every node commits the same entry at each index. A term has one leader. An acknowledged put is in history at its revision. A log keeps its incarnation unless a fault took it.
- **P2.** Revisions have no gap. After every entry and every start, a node's state hash equals the oracle's. In `--scenario uploaders`, each second that an uploader reported restores to exactly its last entry while `--keep` covers it. Once faults end, the archive reaches the present and is pruned.
- **P3.** A majority has really synced an entry when it is first called committed. A refused request is never applied.
- **P4.** Each request is applied at most once. Each answer agrees with history at its revision, which is no older than any that a client had seen when it was sent.
- **P5.** Each response holds exactly the changes since the last, across nodes. "Compacted" is true. Unless the seed is reckless, retained history is given up only if no running member has it, and [most voters](../docs/guarantees.md#what-the-promises-do-not-cover) lost that very revision to a full disk: they dropped it, or stopped while it was unsealed behind a checkpoint. Members that another fault has left short of data count among those. Dropped history that is still in memory must be written as soon as there is room.
- **P6.** The holder is the oldest live key. A fenced write passes only for the holder, and tokens rise. In `--scenario sharing`, live sessions never believe in more permits than the limit, a reader beside a writer, or two owners of a partition. In `--scenario dead-waiters`, no unclaimed key heads a line for over 7 s of the lease clock under one leader, though every node is crowded and the waiter's has a fault that does not heal.
- **P7.** In real time, no lease expires within a TTL of an acknowledgement. Stage 4 bounds how late.
- **P8.** Stages 1 to 4 above. In `--scenario gray-failures` a calm cluster of five gets one fault at a time, and must hold exactly the elections that it needs. A write must commit within 3 heartbeats beside two silent followers, 5 after the leader is killed, 9 after it falls silent or a path grows, and 21 if it hears nobody. A stuttering leader must be replaced within 33. In `--scenario sites` the leader must return to the preferred site after the faults and stay, although two voters may prefer another. That site is then cut off eight times, which may cause ten elections at most.
- **P9.** A node serves nothing older than what clients had seen when it started, and only once its folders say that it has caught up, unless its disk was full. No second cluster is founded, and a node with another history neither serves nor leads. In the scenario `lost-site` a superseded cluster commits nothing, and in `rehearsal` one that serves is never stopped. The successor's nodes only answer dials there. Only a fault may take a write's last copy, which is a checkpoint at or past it or its bytes in a log file, damaged files included. A write may commit after the fault that took its copies. A vote cast too early shows as a broken P1. In `takeover` most voters are lost under load, and two operators take over while calls are lost and survivors lose power. They must found one cluster, whose history is the old one's and which has every committed write that a survivor had synced. The lost site is dead, paused or only cut off, keeps its lock holders, and mostly returns, at any step. If that is before the founder opens, the old cluster must go on. Otherwise it must stop for good, and the default hold must outlast a long lock that a survivor had logged. The sessions go on with both clusters: no old token works in the successor, and no new holder overlaps an old one.

Quotas, full disks and changes of members have checks of their own:

- The store never grows past a write's quota, and nothing is refused well below it. A full disk proposes no put, and refuses no renewal, delete or compaction.
- In `--scenario little-space` each node has a different small quota. Once healed, all must go by the voters' least, keep it for ten election timeouts after its voter stops, and then drop it. Full disks must stop puts on the other voters only if no majority has room.
- A removal, a promotion or a wrong peer URL is refused exactly when the true cluster shows that it would do harm.

A node that stops for a reason that no fault gave it also fails the run. The report counts how many seeds reached each path.

## Scenarios

Any change to the code changes what each seed does, so no test counts on a lucky seed. A scenario fixes the cluster's layout and the kinds of fault, and leaves victims and timing to the seed. `--help` lists them.

| A path that must be reached | Is listed in | Which runs |
|---|---|---|
| Common: 25 or more of 600 random seeds | `tests/seeds.rs` | Those 600 |
| Rarer | `tests/rare_paths.rs` | A scenario in which at least one seed in twenty reaches it, until one does |

Every seed that runs must hold every promise.

## Planted bugs

The cargo feature `planted-bugs` compiles deliberate bugs into the shipping code, and is a compile error without debug assertions. `tests/planted_bugs.rs` requires that some seed of a suitable scenario catches each one, and that the same seed passes without it. A debug `tidewater` built with the feature takes one from `TIDEWATER_PLANTED_BUG`, for the [fault test](../docs/internals/testing.md#the-fault-test).

| Name | Bug | Caught as |
|---|---|---|
| `ack-before-fsync` | A write counts as synced when it is issued. | P3 |
| `unconfirmed-read` | The leader confirms reads without asking its followers. | P4 |
| `deposed-renewal` | A node that believes it leads answers renewals itself. | P7 |
| `early-expiry` | A new leader moves the lease clock by time that it never measured. | P7 |
| `dropped-event` | The last event before a watch goes live is skipped. | P5 |
| `reused-incarnation` | Rule 1: a new log takes its predecessor's id. | P1 |
| `swapped-voter` | Rule 2: one entry retires a voter and promotes its heir. | P1 |
| `hasty-founding` | Rule 3: a majority founds a cluster. | P9 |
| `ignored-lineage` | Rule 4: lineages are not compared. | P2 |
| `ignored-successor` | A cluster starts beside the one that was restored in its place. | P9 |
| `erased-log` | Rule 5: a log that lacks its checkpoint is reset. | P9 |
| `unchecked-history` | Rule 6: a node follows a leader without comparing entries. | P9 |
| `rolled-back-vote` | Rule 7: a node skips the survey at start. | P1 |
| `timed-pass` | Rule 7: a rebooted node goes on with a bare majority after 3 s. | P1 |

The rules are those for [old and empty disks](../docs/internals/consensus.md#old-and-empty-disks).

## What it does not cover

- Sockets, TLS, and the front end, with the waits and retries of the Lock and Election calls. The fault test runs those.
- A slow clock in the check that an acknowledgement is fresh, which is given true time.
- Races inside one step, such as a reader against the apply thread. A call to a peer is answered within the caller's step.
- A cluster that is part-way through an upgrade, and a volume that is mounted under a running node. The fault test has both.
- A block-level clone beside its original. `crates/consensus/tests/stories/reboots.rs` has that.
- A [full disk](../docs/operations.md#a-full-disk) as replicas hear of it, a disk that the store itself has outgrown, and a quota that memory lowers.
- Access rules, what a restore does to the data, and the etcd API's finer points. The oracle uses the shipping state machine, which has model and differential tests of its own.
- Rules of recovery that only a very particular sequence needs. Those have scenarios in `crates/consensus/tests/stories`.

`src/scenarios.rs` has the loads and their bounds: blips, bursts on a full link and on full cores, a late store, a slow node, a lagging one, slow commits, an election, paths that get longer, fleets that move, two nodes cut off, floods of handshakes, 16 shards and a flood through 25 replicas. In all of them every instance must get ready, no session may be lost, and no event may be over a second older than the longest hold.

| Test | Requires |
|---|---|
| The model | Holding each connection at its first call collapses a Go fleet, as it does on real machines, and spares clients with one connection |
| The policies | Every scenario is within its bounds |
| Ablation | Each listed mechanism fails a scenario when taken out |
| Perturbation | Each of the scheduler's constants passes the scenario that it bears on most at half and at double, or at a smaller change for the two that the test lists |
| Two nodes cut off | No session is lost, with any of 32 seeds |
| Long lists | Fleets whose lists fill a link or a worker finish within a small multiple of that work, and do not if all lists begin at once |

Its costs are fitted to one kind of machine, so use it to compare policies and not to predict a figure. It leaves out TCP's backoff, memory, the lease clock, the longer lists of a burst, and write credit on voters. [The journal](ablation.md) has the fit and the tables.

### Replicas

`crates/storm/src/replicas` is a coarser model, for hundreds of thousands of instances behind replicas. It takes steps of 10 ms. Every node applies every write, clients take CPU from apply, and a replica that lags sends its clients to the others. It runs the shipped admission, write credit, slack, look-up of repeated renewals, shedding, table of health and lease clock. Its clients behave as the drill's.

```sh
cargo run -p tidewater-storm --example replicas               # every scenario, also with each feedback loop put back
cargo run -p tidewater-storm --example replicas -- failover 4 # some scenarios, with 4 seeds
```

| Scenario | Bound, which each meets |
|---|---|
| 100,000 instances | Ready p99 of 2 s |
| 200,000, with the leader and a fifth of the replicas killed | 5 s |
| 400,000 | 20 s |
| 400,000, with the same failover | 25 s |
| 400,000, with every replica slow | Every instance starts |
| 200,000 with the failover, while hosts withhold 45 to 85% of each link | Every instance starts |

Its nodes apply on one thread of a slow core, so 400,000 overload them, and the bounds ask only that they get through. A test also requires that the failover collapses if every repeated renewal is logged, as a real cluster did. No scenario may lose a session. Only the last has links and tiers, and another test requires that its fleet does not finish starting without the [rules for starved replicas](starved-replicas.md).

The model leaves out lost packets, the expiry window, limits on descriptors and pacing by checkpoints. [The journal](storm-replicas.md) has its fit to real runs. [The player](../docs/internals/testing.md#the-player) tests real voters at these sizes.

# The fault test

## The load

- **The log.** One watch on every key. It moves between nodes, and compaction never overtakes it, so it tells what each revision did.
- **Registers.** On every node: puts, compare-and-swaps and deletes on 8 keys, larger puts on 200, and linearizable, serializable and historical reads. Every value is unique.
- **Leases.** 2 s leases, each renewed through one node only, some near the deadline; then abandoned or revoked.
- **Watches.** A lasting watch on each node, short ones that start in the past and hop between nodes, and progress requests.
- **Tree.** Keys that are prefixes of each other are put and deleted, singly and by range. The same lists are asked for before, after and inside each write, with limits, sorting, filters and counts. Watches on nested prefixes each have a stream of their own, on a shared connection.
- **Fleet.** Clients with a session, registered keys, list-then-watch and a lock, won by the Lock call, the Campaign call or the Go recipe. All die and restart together every 15 s.
- **Joined.** In `faulttest`: instances of the [Go module](../docs/go.md) join, follow four ranges, lead and write, and then leave or crash. What their views show, and each time that one is told it may act, is recorded.
- **Residents.** In `faulttest`: lasting sessions, each with a watch, crowd onto two nodes and so are [rebalanced](../docs/overload.md#placement).
- **Tenant, dates.** In `faulttest`: writes on every node run into a prefix's [limits](../docs/capacity.md#tenants), and nodes are asked for the [time and cause](../docs/commands.md#history) of past revisions.
- **Status.** Every node is asked for its cluster, term and leader.
- **Commands.** With `-commands BINARY`: `put`, `backup`, a `watch` that is restarted on its position file, and a `lock` on each node whose jobs ignore SIGTERM. Some holders are killed.
- **Compaction.** Every few seconds, close behind the newest revision. With `-compact=false`, history grows long instead.
- **Ballast.** Data that seldom changes (`-ballast`), so that checkpoints keep old runs beside new ones. `faulttest` also reads and compares it on nodes that are loading their values.

A run ends by waiting for abandoned leases to expire, reading everything on every node, and replaying all retained history on every node.

## The checks

- **P1.** Every acknowledged write is in the log at the revision of its reply, and every node's final content equals the log's.
- **P2.** The log has no gap or repeat, versions follow from each other, and no two writes share a revision. All nodes name one cluster, and one leader in each term.
- **P3.** Every change comes from a call that was sent and not refused, and happens once. Every read, in any shape, equals the log at its revision.
- **P4.** porcupine finds an order for each key's calls. Across keys, no call acts as of a revision older than one that any client had seen before it was sent. A backup counts as a read. A serializable read lacks nothing older than its stated age or, in `faulttest`, than 3 s if it states none.
- **P5.** Each watch equals its slice of the log, with the right previous versions. No revision is split, no progress notice overtakes an event, no "compacted" is false, and no watch goes quiet. A view equals the log at its revision, and lacks no change that is older than its stated age.
- **P6.** Each winner was the oldest live key at some moment of its call, and its token created that key. A fenced write passes exactly during its holder's tenure. A release deletes the key. No job whose session ran out runs on after its successor has begun, and no instance is told that it leads outside its tenure.
- **P7.** Nobody sees a lease gone less than its TTL plus the 150 ms slack after an acknowledged renewal was sent. Its keys go in one revision, before it is reported gone or revoked. It then stays gone, and its id is never granted again.
- **P8.** During each fault a connected majority commits. A storm of clients, writes or TLS handshakes causes no election and costs no session, and nor do slow disks.
- **P9.** After a crash, wipe or rollback, a node answers no read and starts no watch below what was committed before. No node answers below a revision that it has answered at, whatever the fault. A vote cast too early shows as a broken P1.
- **Times, causes.** All nodes give a revision one time, and a deletion a cause that fits the calls. Once all are upgraded, neither is unknown.
- **Limits.** A tenant is never over its bytes or leases, nor refused while it has room. Each node counts its use as the log does.

A node that exits unasked, does not recover within a minute, or logs a repair of files that the test did not damage also fails the run. `internal/check` has tests that spoil a correct record in some seventy ways and require the right checker to notice each.

## The faults

| Name | What happens |
|---|---|
| `kill`, `pause`, `isolate` | To one or two voters, half the time the leader, and sometimes a replica |
| `freeze` | As `pause`, but the nodes' [freeze guards](../docs/deploying.md#the-freeze-guard) keep running |
| `power-cut`, `stall-disk`, `fill-disk` | Likewise |
| `wipe`, `roll-back`, `copy-back`, `damage` | Likewise |
| `mixed` | Each victim gets its own one of the above. |
| `stall-data` | The data disk hangs beside a sound log. |
| `large-packets` | One voter's links lose only large packets, in either direction or both. A large write must succeed through another. |
| `away` | A voter is down or cut off while another is replaced, and comes back when the new one leads. |
| `depose` | The leader is paused, replaced, and woken while still cut off. |
| `one-way`, `partial` | Lopsided partitions, which must not cause election after election |
| `no-majority`, `flaky-links` | No quorum at all; links cut, delayed and reset at random |
| `clock-steps` | Wall clocks jump by up to a day. |
| `crash-loop` | Repeated power cuts during start-up, checkpoints and snapshot transfer |
| `damage-run` | Damage to a run of values. Half the time the power then goes as the node loads and repairs it. |
| `cut-loading`, `cut-merging` | A second blackout while slow reads keep the values from being loaded; a power cut once a node is seen merging runs, or after 5 s |
| `mayhem` | Faults that lose no data pile up on any number of nodes. |
| `kill-all`, `blackout` | All nodes at once; sometimes only a bare majority returns at first. A power cut deletes the restart notes, so after a blackout one more voter returns, or the test vouches for the disks. |
| `fsync-fails`, `all-disks-full` | On every node at once |
| `all-disks-slow` | Every sync takes 0.5 to 2 s, and then the leader loses power. |
| `old-disk-votes`, `empty-disk-votes` | A node that forgot acknowledged writes is the deciding vote for nodes that never had them. |
| `rolling-restart`, `move-leader`, `replace-member` | SIGTERM one by one; leadership transfer; add, promote and remove with crashes in between |
| `forget-membership` | A node is wiped, or rolled back to before a change of members. |
| `risky-change` | Followers are killed or cut off, and a change of voters that would leave no majority is asked for at once. It must be refused, and never made. |

A rollback writes old files in place, which nothing shows; a copy comes back as new files. Damage flips a bit, zeroes a block, or truncates or deletes a random file.

Peer traffic passes through TCP proxies, which hold or delay bytes by direction. Tests of load alone leave them out. Disk faults come from a preloaded library that journals writes and fsyncs, so a simulated power cut can drop, or tear by 512-byte sectors, exactly the writes that no fsync covered.

## Known faults

`TestKnown01` to `TestKnown26` each test one kind of fault that has been publicly reported in etcd or Consul. Each names its reports in a comment.

| Tests | Subject |
|---|---|
| 1–5 | Leases: stalled leaders, repeated elections, mass expiry, mass renewal |
| 6–8 | Locks: lapsed waiters, fencing |
| 9–15, 26 | Watches: progress, congestion, snapshots, long catch-ups, unread streams, cut-off nodes, churn |
| 16–21 | Crashes: stale reads, divergence, power cuts, damage, wipes, snapshot loops |
| 22–25 | Restores, the quota, disk growth, login storms |

## Other promises

| Promise | Test |
|---|---|
| Overload leaves memory bounded and other connections served | `OverloadBringsOnlyDelayAndRefusals` |
| A refusal means "not applied", also on a replica and across a failover | `RefusedWritesAreNeverApplied` |
| A renewal passes writes that wait for credit | `RenewalOvertakesWaitingWrites` |
| A voter with a bad link sends its sessions away | `NodeWithABadLinkSendsItsSessionsAway` |
| A flood of TLS handshakes costs no session | `HandshakeFloodCostsNoSession` |
| Disks that are all slow cause no election | `SlowDisksCostNoElectionAndNoSession` |
| Events are held only briefly, and 200 unread streams on a connection hold up no others | `EventsStayTimelyBesideAStormAndUnreadStreams` |
| A deletion of very many keys is one revision, and keeps their old values through a power cut and a wipe | `VastDeletionIsAllOrNothing` |
| Replicas keep the promises while their tiers change, after the leader and a fifth of them die | `ReplicasKeepThePromisesWhileTheirTiersChange` |
| Paused and stalled nodes, or a slow link at the leader or the replicas' source, delay an expiry only within the stated bound | `TroubledNodesDelayExpiryOnlySoLong`, `OneSlowLinkDelaysExpiryOnlySoLong` |
| While most nodes are starved, sessions live and expiry waits. It resumes once they recover, die or are removed | `ExpiryResumesWhenMostNodesAreNoLongerInTrouble` |
| A sudden expiry of a million keys, on nodes with an eighth of a core each, costs no session† | `MassExpiryOnCrowdedCoresCostsNoSession` |
| A starved node finishes a storm's instances a few at a time, and keeps answering a running client | `StormIsServedAFewAtATime` |
| A long line at one node holds up no Go client that knows others, with a lease or without | `LongLineAtOneNodeHoldsUpNoInstance` |
| Commits of 130 ms are not taken for load | `SlowCommitsAdmitAFleet` |
| On a full link, silent clients keep their places, sessions that move go first, clients that check health are refused with a hint, and held events all arrive | `FullLinkAdmitsInOrderAndLosesNothing` |
| A session that moves to a full link is renewed even if its client must log in first | `FullLinkRenewsASessionThatMustLogIn` |
| A client whose call was cancelled in line is not sent away for a later health check | `FullLinkKeepsAClientWhoseCallWasCancelled` |
| The wiped first node of a grown cluster founds no second one, even if its members' calls are slow or it cannot call back | `WipedFirstNodeFoundsNoSecondCluster` |
| A backup from any node holds every write acknowledged before it | `BackupFromALaggingNodeMissesNothing` |
| A withdrawn permission holds on a node that lags or restarts, and ends no watch silently | `WithdrawnPermissionHoldsOnEveryNode`, `AChangeOfAccessEndsNoWatchSilently` |
| A leader with a bad link gives way, unless every link is slow | `LeaderWithABadLinkGivesWay`, `LeaderStaysWhenEveryLinkIsSlow` |
| A leader whose data disk hangs, or whose link loses only large packets, stops nobody | `LeaderWhoseDataDiskHangsStopsNobody`, `LeaderWhoseLinkLosesLargePacketsStopsNobody` |
| The commands keep the promises | `CommandsKeepThePromisesUnderFaults` |
| A failover is only a delay, and a rolling restart costs no session | `SessionsSurviveFailoversAndRollingRestarts` |
| Checkpoints outlast power cuts without repair | `CheckpointsSurviveRepeatedBlackouts` |
| A node that starts out of reach passes `/livez`, fails `/readyz` and answers nothing | `NodeThatStartsAloneIsAliveButAnswersNothing` |
| A removal that would lose the majority is refused | `RemovalThatWouldLoseTheMajorityIsRefused` |
| A folder that is in use, another member's or another cluster's does no harm | `SecondProcessOnAFolderIsRefused`, `AnotherMembersFolderDoesNoHarm`, `AnotherClustersFolderDoesNoHarm` |

† Clients that know only one node are excused if it alone is starved, or, on a minority of nodes, if the leader dies.

`tests/go/front` has short tests of single clients: HTTP/2, the memory budget, calls that are given up, watches that outlive the retention, large events, suspends, nodes that are not ready, and logs that nobody reads.

## Identity and recovery

These tests go past a minority, where the cluster may wait. They write numbered keys, and any node that answers must have exactly those.

| What happens | Test |
|---|---|
| Data volumes are mounted after a start, or under running nodes | `LateDataVolumesLoseNothing`, `VolumeMountedUnderARunningNodeIsUntouched` |
| Checkpoints are empty or damaged, on all nodes or most | `EmptyCheckpointsFoundNoNewCluster`, `DamagedCheckpointsOnEveryNodeAreKept`, `MajorityWithDamagedCheckpointsWaitsForTheRest` |
| A member has two live processes | `TwinsNeverBothGrantALock` |
| Folders are copied back or restored again while the last holder of a write is down | `CopiedFoldersWaitForTheNodeThatHoldsTheWrites`, `MemberThatIsRestoredAgainWaitsToo` |
| The same happens silently, and the holder returns | `NodeThatHoldsAnAbandonedHistoryStopsAndKeepsIt` |
| A founder is late, or a majority is wiped | `FoundingWaitsForEveryMember`, `WipedMajorityFoundsNoSecondCluster` |
| An empty member boots first, or beside the remains of another cluster | `EmptyMemberThatBootsFirstRejoins`, `EmptyMemberDoesNotJoinADeadCluster` |
| A log, a running node or a lease is left from an earlier cluster | `AnEarlierClustersLogDoesNoHarm`, `SurvivorOfAnEarlierClusterStopsAndKeepsItsData`, `ClusterFoundedAgainSharesNoLeaseID` |
| A restore is interrupted | `InterruptedRestoreIsNeverServed` |

`RollingUpgradeFromTheLastRelease` upgrades five voters and a replica under every workload, lets each build lead the mixed cluster, and checks the record. `TheFormatFollowsTheOldestBuild` keeps one old replica, and takes a voter back. Both are skipped unless `TIDEWATER_RELEASE_BIN` names the server of 0.3.0 (commit `d0e4c37`). Earlier releases are tested from [recorded folders](../crates/tidewater/tests/data/record_cluster.py): `cargo test -p tidewater --test processes formats::`.

## Checking the test

Each of these planted bugs fails a 40 s run:

```sh
cargo build -p tidewater --features planted-bugs
TIDEWATER_PLANTED_BUG=ack-before-fsync go run ./cmd/faulttest -server ../../target/debug/tidewater -duration 40s -faults blackout
```

| Planted bug | `-faults` |
|---|---|
| `ack-before-fsync` | `blackout` |
| `unconfirmed-read`, `deposed-renewal` | `depose,isolate` |
| `early-expiry` | `kill,pause,move-leader` |
| `dropped-event` | `kill` |
| `rolled-back-vote` | `old-disk-votes` |

`-server` also takes etcd, which `go build ./cmd/etcd` builds. The disk faults have no effect on it, and it does not make every promise that is checked.

## The client libraries and the commands

The [client specification](../docs/clients.md) is played against the four libraries and the commands, as real processes under faults.

## Shared names

`.ci/run sharing_faults` runs two programs each in Go, Java and Python on three nodes. They [share](../docs/locks.md#semaphores-and-read-write-locks) a semaphore of two, a read-write lock and 16 partitions.
One of each language is paused, cut off and killed, each time until the others have taken over. Then those leave and return in turn while a node is paused, the leader is deposed and every node loses power. `-full` adds eight more faults, and makes five rounds.

The programs report each moment at which a grant says that it is held, and the revision of each write under one. The record is judged once by the machine's clock and once by revisions.

| It fails if | Or tokens do not rise |
|---|---|
| A semaphore has more holders than its limit | A permit is held while as many older claims as the limit are yet to end |
| Anyone holds the lock beside a writer | A writer and another holder go out of their tokens' order |
| A partition has two owners | An owner's token is not above the last one's |

After each fault, every live program must get each kind of lock again, and the partitions must be spread within one of even.

## What it does not cover

- The simulated power cut keeps renames, creations and deletions, so it cannot find a missing fsync of a directory.
- Monotonic clocks run true. The simulator skews them.
- For a renewal whose reply took longer than the slack, P7 is checked only from when it was sent, since a client cannot tell where the reply was held up.
- Faults run with TLS only under `-tls`, whose certificates are self-signed. The recorded load never logs in.
- The load uses gRPC, not the JSON gateway, and looks at retry hints only on a full link. [The drill](../docs/drill.md) checks the others.
- Only the mass expiry on crowded cores saturates the apply thread, and only at full size. No test here checks that a lagging node sends waiting clients away.
- A full link is played by delaying a node's peer traffic. Its clients' traffic is not slowed, and no packet is lost.

# The client libraries

## When a holder must stop

| Rule | Scenarios |
|---|---|
| A grant stops being held before its lease can expire, counted from when the last answered renewal was sent | believers, witnesses, `bad gateway` |
| Renewals alone keep no grant: a read must have found its key lately | `renewals alone keep no grant` |
| A holder whose key is deleted stops, and can stand again | `deposed while writes are refused` |
| A session's try is not refused for the key of its own `lead` whose work has ended by itself | `try after resigning` |
| A write through a grant is refused once another holds it | believers |
| A slow link does not keep a client from leading | `slow link` |
| At most 64 waiters for read locks and permits keep a call open, so that renewals and reads find room. The others ask every 2 s or so | `readers of many names` |
| A waiter behind a key without a lease is told so | `plain key`, `plain key further ahead` |
| A registration comes back by itself, but not over a newer instance's key | `newer instance`, `newer instance with the same value`, `newer instance after a restore`, `newer instance beside a kept session`, `restored key is taken back`, believers |
| A start takes a key that was put meanwhile, unless its own write had to be repeated | `older instance wakes during the start` |

| Rule | Scenarios |
|---|---|
| No lease is revoked while work holds one of its grants, and no key outlasts finished work | Four whose names begin with `way out`, each with a lock, a read lock, a permit, a leadership and a partition |
| Leaving deletes the keys that a restore or takeover has moved to another lease, if they have the instance's values | `leaving after a restore` |
| A drain can still take locks | `way out: leave` |
| The revocation goes on through an outage | `work ends in an outage` |
| Work that never ends leaves its lease to expire | Two whose names begin with `work never ends` |

## When a view is stale

| Rule | Scenarios |
|---|---|
| A view has exactly the keys of one revision | witnesses, `large revision` |
| It has every change that is older than its age, and says that it is stale once its age reaches the limit | believers, witnesses, `busy view tells its age` |
| It lists again after a compaction, a restore or a new cluster | believers, `rebuilt cluster`, `new cluster beside the former` |
| It lists again if its watches are accepted but bring nothing. Rust and Go first wait for as long as the limit, and Go for up to 30 s while other data is arriving | Two whose names begin with `watch that brings nothing` |
| A plain watch, in Rust and Go, ends once the client's calls reach another cluster | `watch on a former cluster` |
| It does not list while its watch works | `healthy watch needs no list` |
| It starts despite a slow list, or few streams | `slow list`, `few streams` |
| It does not begin again while a list or its changes are arriving | `list on a narrow link`, `changes on a narrow link` |

## When to move

| Rule | Scenarios |
|---|---|
| A client leaves a node that has gone silent | `paused node is left`, witnesses |
| It does not go back there while another node answers | `silent node is not watched again` |
| Java and Python open no connection for a call to an address that a name left over 5 s ago, if a look-up says so within 1 s. The JVM's cache, 30 s by default, [can hide the change](../docs/known-issues.md) | `address that its name has left`, with that cache off |
| It tries every address of a name | `one name for all nodes`, which is played only against Java and Python |

[How clients leave a node](../docs/clients.md#when-to-move) says how soon the Rust and Go clients move.

## What may be repeated

| Rule | Scenarios |
|---|---|
| A write that went unanswered is not repeated, and its outcome is reported as unknown | `unanswered write is not repeated`, witnesses |
| A read is repeated, and so is a write that a node turned away | `unanswered read is repeated`, `refused write is repeated` |
| A claim is repeated, and takes one place in its queue | `unanswered claim takes one place` |
| Behind a proxy, a late renewal is repeated and still heard out. Rust and Go need a `Via` or `Server` header for this | `renewal beside a late one`, `late renewal is heard out` |
| A login is repeated when it expires or fails, but a wrong password ends the start | `session outlasts its tokens`, `leader outlasts its tokens and failed logins`, `leader outlasts a changed password`, `wrong password` |
| Certificates are read again, and the last good ones stand. Ed25519 and P-521 keys work | Eight whose names begin with `certificates` |

## The trials

**Believers.** A service in each language, a Rust one without `join`, and `tidewater elect` each lead on three nodes, beside two rivals, `register`,
`discover --watch` and `elect --observe`. The trial kills, pauses and cuts off the holder, pauses a node, stops the cluster for longer than the TTL
and restores a backup. An instance that has joined also falls behind a compaction. `go test` takes `-rounds 20` to repeat the faults.

| It records | It fails if |
|---|---|
| Each step of a holder's work | One ends after a successor began, unless the worker itself was paused during it |
| Each fenced write | One is applied that was sent after a successor began, or tokens fall as revisions rise |
| What each view and registration shows | It differs from linearizable reads for longer than its limit and one second, without saying so |

After each fault a holder must write again and every view must be right. A cut holds bytes back in a relay; no packet is lost.

**Witnesses.** Six programs in the four languages share a cluster under mutual TLS: directly, and through each of the
[shipped proxy files](../docs/deploying.md#proxies) whose proxy can be installed. Each has four writers and 16 views, and contends for one lock. In Rust and Go each also has 16 watches.
Every node is killed and paused in turn, then the holder is paused, and then all nodes are killed.

| Against the store's history | It fails if |
|---|---|
| Writes | One is applied twice, at another revision than its reply names, or despite an error that means "not applied" |
| Views | One has other keys than its revision had, or lacks a write that is older than it says |
| Watches | One skips or repeats a change |
| Grants | One says that it is held after a later one has |

# Other programs

| Program | Version | What runs | Result |
|---|---|---|---|
| etcdctl | 3.7.5 | `put`, `get`, `txn`, `watch --rev`, `lease`, `lock`, `elect`, `compact`, `endpoint status` and `health`, `member`, `move-leader`, `snapshot save` | Passes |
| Go client | 3.7.5 | `concurrency` (mutex, election, STM), `naming/endpoints`, broken catch-up | Passes |
| Go client | 3.5.0 | Keys, watches and leases, with every endpoint | Passes |
| grpcio (Python) | gRPC's C core, as in etcd's C++ client | Keys, with a list of addresses | Passes |
| aetcd (Python) | 1.0.0 | Keys, transactions, watches, leases, locks | Passes ‡ |
| etcd3gw (Python) | 2.8.0 | The same, through the JSON gateway | Passes ‡ |
| etcd3 (npm) | 1.1.2 | Keys, STM, watches, leases, locks, elections, broken catch-up | Passes |
| jetcd | 0.8.6 | Keys, transactions, watches, leases, the Lock and Election calls, broken catch-up | Passes |
| etcd-client (Rust) | 0.21.1 | Keys, transactions, watches, leases, the Lock and Election calls | Passes ‡ |
| Kubernetes storage tests | k8s.io/apiserver 0.37.4 | Every test of `pkg/storage/etcd3` and `pkg/storage/cacher`, which call the conformance functions in `pkg/storage/testing` | Pass |
| kube-apiserver, kubectl | 1.34.3 | Create, paged list, watch, label and delete, while the API server compacts | Passes |
| Patroni | 4.1.6, PostgreSQL 18 | The primary outlives the store's leader. Then the primary is killed, its lease expires and the replica takes over. | Passes |

etcd-cpp-apiv3's `watch(key, revision)` loop has been run against one node, and `tests/go/front` plays its logic.

‡ These libraries keep to one node and never resume a watch, with any server. Each runs twice. On a follower, its watch and lease outlive the leader. On the leader, it gets an error, and the application takes its lease and watch to another node. etcd3gw reports that error only on a call, never on a watch.

Kubernetes' tests also run twice: on a follower, and then on the leader, which is killed before each test's second write, so that open watches resume on another node. No call is in flight at that moment, because these tests take any error for a failure.

In a "broken catch-up" the client watches 10,000 old revisions while its connection is cut three times and the leader is killed. It must receive each revision once. Against etcd 3.7.5, jetcd skips 9,999 of them and the npm client never finishes; see [watches](../docs/compatibility.md#watches).

## Other projects' suites

These start their own servers, so a small wrapper gives Tidewater etcd's name and turns `-flag` into `--flag`. Each test runs in a network namespace of its own, which needs `unshare` and `ip`.

| Suite | Step | Result |
|---|---|---|
| Vitess 24.0.2, `etcd2topo` | `vitess` | All 5 pass |
| etcd 3.7.5, `tests/common`, end to end | `common` | 89 pass and 6 fail |

The step fails unless the failures are exactly those in `tests/compat/suites/etcd-differences.txt`:

| Fails | Why |
|---|---|
| `TestAlarm`, `TestAuthAlarm` | The [quota](../docs/compatibility.md#keys-and-transactions) counts live data, and raises no alarm |
| `TestAuthJWTOnly` | [JWTs from elsewhere](../docs/compatibility.md#access-control-and-operations) are not accepted |
| `TestMemberAdd`, with TLS | It adds a [plain peer URL](../docs/compatibility.md#access-control-and-operations) |
| `TestMemberRemove`, 2 cases of 10 | It expects a [new cluster](../docs/compatibility.md#access-control-and-operations) to refuse the change |
| `TestAuthority` | It looks in the server's log for the debug lines of Go's HTTP/2 library |

# Fuzzing

| Targets | Input | Also checked |
|---|---|---|
| `record`, `proposal`, `chunks` | Records, log proposals, and the chunks of a snapshot, an index and a delta | Proposals are applied: a refusal changes nothing, and the state survives a checkpoint |
| `grpc_frames`, `grpc_trailers`, `gateway_json`, `token` | From clients | The result does not depend on where the stream is cut; no altered token passes |
| `certificate` | An X.509 certificate | It is verified as a leaf, an intermediate and a root |
| `http2` | A client's frames | Requests are echoed, and every write is whole frames |
| `peer_frame`, `consensus_message`, `consensus_records` | From peers | Messages encode back to themselves |
| `log_segment`, `checkpoint`, `history_segment`, `history_transfer` | Data files | Damage never yields different data |
| `backup`, `etcd_snapshot` | Files to restore or import, given a correct SHA-256 | |
| `backup_segment` | A piece of a continuous backup's log, given a correct CRC, and its replay | |
| `dns_query`, `resolver_request`, `xds_request`, `resolver_state` | The resolver's queries and state file | Every answer is well formed; a DNS answer is within its size, and a response gets none |
| `config_file`, `url` | Settings | |
| `claims` | The names of claims and partitions | A partition that is found free can be taken |
| `generation` | The header `tidewater-generation` | It is written as it was read |
| `instance_record` | An instance record or a bare address | Its JSON and its endpoint read back the same |

`access::odd_requests` in the process tests sends a real node 6,000 seeded requests of every call, with extreme fields and damaged bytes. The node must go on serving, and show or change no key of another user.

`resolver::odd_bytes` sends 200 seeded, damaged copies each of 12 requests to a real node's client and peer ports, a resolver's DNS, HTTP and xDS ports, and `fleet`, with damaged records in the store. None may panic or stop answering. It uses no TLS.

# The drill

A refused call is repeated on the same node, after the hinted time, up to five times. On any other
failure the instance backs off with jitter, moves to another endpoint and resumes its watches. It
takes a new session only if its lease is gone. It also moves when a renewal has waited a third of
the TTL, or when an answer is 500 ms late and a health check then gets no reply within `--patience`.

With `--go-client N` an instance behaves as etcd's Go client does instead. It dials up to N endpoints at once, with
gRPC's backoff, and sends each call to the next node that has greeted it. A call gets 5 s and is then repeated. It
checks no health, reads no hint, reopens each broken stream by itself, and gives its session up by its own clock. It sends neither `grpc-timeout` nor that
client's bandwidth pings, so it costs a node less than [the real one](../docs/internals/testing.md#real-go-clients).

## Workloads

| Workload | What happens |
|---|---|
| `blip` | Every connection is reset, nothing is revoked, and a fleet with new ids starts |
| `blip-silent` | The dead fleet's sockets stay open and discard every packet: no reset, no acknowledgement |
| `blip-secure` | A blip with mutual TLS and no session resumption |
| `blip-password` | A blip with a login for each connection and each stream |
| `burst` | A blip in which all start within 1 s |
| `failover` | The leader, and a fifth of any replicas, is killed 6 s into the blip, amid the expiries (`--fault-at`) |
| `failover-pause` | The leader is paused at that moment |
| `two-down` | A blip on three of five voters; the clients still try all five |
| `blackout` | Every node is killed with the fleet; nodes and fleet start `--outage` later. A kill leaves the page cache intact, unless `--cold-cache` is given |
| `power-cut` | A blackout of 2 s, with mutual TLS, cold caches and slow disks |
| `late-store` | A blackout with mutual TLS, in which the fleet starts at once and the nodes 30 s later |
| `slow-node` | A blip in which one follower runs for 10 ms in every 100 |
| `bad-link` | 6 s into the blip, all that the leader sends its peers becomes 850 ms late. Its clients are not delayed |
| `stuttering-leader` | From 6 s into the blip, the node that leads then runs for 100 ms in every 900 |
| `one-way-cut` | From 6 s into the blip, nothing from a peer reaches the node that leads then. Its peers and clients still hear it |
| `two-silent` | 6 s into the blip, two followers of five voters are paused, or one of three |
| `longer-path` | As the blip begins, every round trip between nodes grows from 40 ms to 65 |
| `slow-commits` | A blip with 65 ms between any two nodes, so that a commit takes 130 ms |
| `slow-watchers` | A tenth of the new fleet stops reading its watches for a minute once ready; so do 50 watchers of all the data |
| `tenfold` | A blip of 400,000 instances, for [several machines](../docs/drill.md#several-machines) |
| `steady` | The fleet runs for 2 minutes, through four compactions |
| `backup` | Under the fleet, `tidewater backup` or `--backup-with "etcdctl snapshot save"` saves the leader's data to `TMPDIR`. Latencies are shown for those seconds and for the others |
| `rolling-restart` | Under the fleet, each node in turn gets SIGTERM and starts again. The next goes as soon as all serve |
| `rebuild` | After an hour of puts, a follower is killed under the fleet and starts with an empty folder. Once it serves, its share of `catch-up`'s clients resume on it |
| `renewal-storm` | All renew in the same instant every 500 ms, and the leader is killed |
| `catch-up` | After 3 hours of puts (`--history`), 5,000 clients resume from 1 to 3 hours back while the oldest hour is compacted |
| `overload` | Beside the fleet, `--clients` connections find the peak put rate, then offer three times that for a minute |
| `raw` | Puts, gets, compare-and-swaps and hand-overs of one lock, with 1 client on each node in turn and with `--clients` |

- A pause stops a node together with its [freeze guard](../docs/deploying.md#the-freeze-guard), so no connection is closed.
- In `power-cut` the nodes return on disks of `--disk-speed` (125 MiB/s) and `--disk-operations` (3,000 a second). That takes the
  right to make control groups. Without it, the report says that the disks ran at full speed.
- In `catch-up` the clients watch 1, 20 or 1,000 keys, busy or quiet. Compaction comes when nine in ten are watching.
- In `overload` each connection holds at most 256 puts outstanding, and the report says how much was sent. In a surge of 8 s they then
  hold three seconds' worth of the peak, and answer each refusal with another put at once. The latencies cover both.
  At 400,000 puts a second, five nodes write about 50 GB.

## Checks

One watch of all the fleet's keys fills a record. Clients keep digests of what they saw, and each is
compared with the record at the end.

| Check | Fails if |
|---|---|
| Ready, and led | The first fleet did not come up within `--give-up`, an instance never got ready, or a service ended without a live leader |
| Live sessions | A running instance's lease expired, whether or not it heard; or, with `--go-client`, it gave its session up |
| Early expiry | A lease ended less than a TTL after its last acknowledged renewal was sent. The clocks' measured error plus 5 ms is allowed |
| Dead sessions | A dead instance's keys outlived the run |
| One leader | A winner's token is not its key's creation, or an older candidate still stood, by revision or by time. |
| Lists | A list differs from the record at its revision |
| Stale reads | A list is older than a write acknowledged before it was sent |
| Watches | An event was dropped, repeated, altered or reordered |
| Final views | A live watch never reached its topic's last event |
| Acknowledged writes | An acknowledged put is not in the record at its revision, or a background put was never acknowledged |
| The record | It runs backwards, deletes an unleased key, splits an expiry, or differs from what the nodes finally hold |
| Elections | A leader changed, other than once for a planned fault or restart that hit the leader |

With `--campaign call`, a waiter may lose its key early, once for each call that was cut off.

# The player

## What it plays

1. It loads the data, and starts a first fleet over 20 s. Each instance is granted a lease, puts three keys and campaigns, one after another. It renews every third of its TTL.
2. Background puts begin, on keys drawn by Zipf's law.
3. After 6 s comes the blip. The first fleet stops renewing, and a second starts over 30 s while the dead leases expire.

The load is open loop: an instance's time counts from when it was due. Writes pass through one simulated front end for each 4,000 instances, under the server's own [write credit](../docs/overload.md#write-credit) and slack, and reach the voters over Unix sockets. A start's write is repeated if it is refused or lost. A background put is counted and dropped.

## Checks

| Failure | What is required |
|---|---|
| `never_ready`, `unexpected_answer` | Every instance gets ready within `--patience`, and no command is answered with an error |
| `live_session_lost`, `lease_granted_twice` | No live instance is told that its lease is gone, and no two have one id |
| `lease_ended_early` | A lease lasts for a TTL after its last acknowledged renewal was sent. Each voter looks up each dead lease in the 50 ms before that. A busy voter misses some: `leases_probed` counts those that were seen |
| `dead_lease_left`, `dead_key_left` | The first fleet's leases and keys are all gone |
| `live_key_wrong`, `data_keys_wrong` | Each key of the second fleet has its value, lease and acknowledged revision, and the number of data keys is unchanged |
| `revision_out_of_order`, `token_out_of_order` | Each put and campaign has a revision of its own, above all that were acknowledged before it was sent |
| `hashes_differ` | The running voters end with one hash at one position in the log |
| `election_without_fault` | The leader changes only once, and only after a fault |

## What it leaves out

- Replicas and their links, so also clients that crowd between them. [The storm model](../docs/internals/testing.md#storms) has those.
- What a front end checks: logins, rates of writes, and access to a lease that is renewed. With `--auth`, apply checks each write.
- Clients that repeat an overdue renewal.
- The loss of unsynced writes. A power cut kills the voters, deletes their restart notes and evicts their files from the page cache.

The threads `player-relay` and `player-expiry` run inside each voter, on its cores.

## The stages of a seed in 0.6.0

1. Faults for 12 s under load: of messages, partitions, processes, power, disks, folders, clones, clocks and the operator.
2. A majority is healed, and must commit.
3. Everything is healed. Every lease must expire, and every node and watch catch up.
4. With overloaded nodes, an abandoned lease must expire within its bound. Then all voters fail, and just enough return.
5. Sometimes all nodes but one are rolled back. That one must stop, and keep its writes.

## The narrow tests of each promise in 0.6.0

The simulator and the fault test check [the promises](../docs/guarantees.md) as a whole. These tests are narrower. `consensus::` is in `crates/consensus/tests/stories`, `node::` in `crates/node/tests/cluster`, and `TestKnown01` to `26`, each a fault that was reported in etcd or Consul, in `tests/go/faults`.

| Promise | Tests |
|---|---|
| P1 | `consensus::nothing_commits_before_a_majority_has_synced`, `Known18` |
| P2 | `node::a_diverged_member_stops_and_stays_stopped`, `Known17`, `Known22` |
| P3 | `consensus::only_a_batch_that_was_never_sent_is_reported_as_not_applied` |
| P4 | `consensus::a_deposed_leader_confirms_nothing_and_the_read_is_retried`, `Known15`, `Known16` |
| P5 | `crates/watch/tests`, `Known09` to `Known12` |
| P6 | `Known06` to `Known08` |
| P7 | `consensus::lease_clock`, `consensus::mass_expiry`, `Known01` to `Known04` |
| P8 | `consensus::elections`, `consensus::links`, `TestOverloadBringsOnlyDelayAndRefusals` |
| P9 | `consensus::incarnations`, `node::identity`, `node::recovery`, `Known19`, `Known20` |

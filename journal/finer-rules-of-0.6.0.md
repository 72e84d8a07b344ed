# The finer rules of 0.6.0

> Area: consensus. Status: current. Result: The thresholds and rare cases that only a maintainer needs, which the manual leaves out.

[Guarantees](../docs/guarantees.md), [Client libraries](../docs/clients.md), [Capacity](../docs/capacity.md), [Consensus](../docs/internals/consensus.md) and [Inside a node](../docs/internals/node.md) have the promises, the design and its arguments.
The entries for [consensus](consensus-rules-of-0.5.0.md) and [a node](node-and-storage-rules-of-0.5.0.md) in 0.5.0 have more. This one uses the code's words: *slack* is the manual's margin, *patience* its backoff, and a *knock* its TCP probe.

## Renewals and strain

The slack is normally 150 ms. A node whose renewals commit slowly asks for twice the time that they take, up to 5 s. That leaves out a pause of the node or a time without a leader, unless another came in the 10 s before. Once renewals take 300 ms, a lease that keeps being renewed less than 750 ms apart gets four times that time, and a [repeated renewal](../docs/overload.md#repeated-renewals) may be answered without being logged, with the same promises and at least 150 ms of slack. A slow reader does not lengthen the slack, and a reply's age includes any suspend.

A node is *under strain* in any of these cases:

- Its link has had a queue of 20 ms, and lost 3% of its packets, for half a second.
- A sixth of the connections that renew on a shard lose a sixth of their packets, and three or more between renewals. One client machine is not enough, unless no other renews there.
- Its renewals have taken 750 ms for 2 s.

If a holder that had [lapsed](../docs/internals/consensus.md#grace) gets through to such a node, others may still be trying. No lease then ends before it has had those three TTLs. That *reprieve* lasts until 4 to 6 s after a calm node has next renewed a lease, and at most a minute.

## Late writes

Nodes also keep an abandoned write from undoing a later one. The leader takes no write after its node's 7 s are over, wherever it was delayed. A node that has been paused for 3 s refuses the writes that it had not yet proposed, those that it reads in the next 0.2 s (a few seconds if thousands of connections wait), those that waited in its listen queue, and those that are pipelined behind any of these. Both rules need clocks that run, so they are no part of the promise. Nor can they see a delay between the client and its node. If a write must never land late, make it conditional on the key's revision.

## Writes, reads and grants

Before a node tells a candidate that it holds a lock, the node checks that its state is up to date. It asks a majority, as for a read. It skips that if it has just applied a write that it proposed at most 50 ms earlier, or 150 ms or more if the write was the candidate's own.

The candidate's lease must also have more time left than has passed since the node proposed its latest applied write. If it has not, the node commits an empty renewal and checks again. The lease can still be revoked while the grant is on its way.

A node grants a lock or a lease, or acknowledges a renewal, only once the client's HTTP/2 flow-control windows have room for the reply. Until then, the connection's other streams may not use the last 1 KiB of its window.

A waiter's call commits a *claim* on its key before it grants the name. The node that releases a lock *hails* the next waiter's node, whose call sends that claim at once. It takes effect only if the key is then first. The leader holds the release, and joins of long lines, for up to two commits' time, so a hand-over is usually one entry.

## Rounds

| While | Then |
|---|---|
| A commit takes 2 ms or more, 24 batches are in flight, and the cluster is in format 7 | The leader names a *beat*: a third of that time, within 1.5 to 10 ms, and at least 3 ms if a round trip is that long. Entries, forwards and rounds of reads are about a beat apart. Commits are announced with the next entry, and entries confirm the leader's own reads |
| Small entries are under 4 ms apart | Only nodes whose writes or reads wait are told of a commit at once. The rest hear within 4 ms. Everyone is told of a deletion, a revocation or a change of rules, and of up to 256 entries after a wait in which no entry came |
| Commits take under 1.5 ms, and several clients write | Only a majority syncs each entry. The other followers are *spares*. They get an entry with the news of its commit, and sync and acknowledge only after 20 ms or 256 KiB, or when a commit is late |

## Replacing a leader

A leader gives way only if a suitable successor answers. A *transfer* delays writes for at most 1 s, until the successor has the whole log. A leader that *steps down* tells the successor to stand at once, and does not stand itself for 3 s.

| The leader is suspected when | Another leads after |
|---|---|
| Its connections have closed, and its peer port refuses a new one | 20 to 100 ms |
| It has been silent for 325 ms more than its usual gap, which is 100 ms if it is idle | 0.33 to 0.43 s |
| Its answers were overdue for 0.9 s out of 3.2, not counting its longest silence, while a majority answers this follower promptly | Under 3 s |

A leader gives way if the answers that a majority needs are 200 ms overdue for 0.9 s out of 3.2, while another voter gets prompt ones. That happens at most once in 30 s. Round trips of up to 300 ms are no fault. Its own traffic can also make answers late, and a new leader would not help then. So it grows more patient as it nears the most that it has sent without being late, taken as at least 100 Mbit/s.

| The leader | Gives way after |
|---|---|
| Its log does not sync | 1 s, if the others commit eight times as fast |
| It applies nothing | 2 s, if another voter has applied more |
| Its links lose only large packets, or its uplink is slow | 2 s, if every majority needs a follower that its entries do not reach in time |
| Nothing commits, though a majority could go on | 3 s, or four of its syncs up to 20 s. The wait doubles if no commit follows |

A follower or replica whose own writes are lost in that way is told after 2 s, and serves nobody until a large message gets through.

## The lease clock

| Case | The clock | From the budget |
|---|---|---|
| A leader has just been elected, and had served since it started | Stops for 1 s of [grace](../docs/internals/consensus.md#grace), and for as long as the election came before the timeout | Yes |
| A node with clients has been silent for 0.3 s | Stops for 1 s of grace, or 3 s if several have | Yes |
| A node without clients has been silent for 0.3 s | Stops for 1 s of grace | Yes, leaving 2 s |
| A node's front end, writes or reads are behind by a quarter of the shortest TTL that any lease has, or by 2 s. 0.5 s is enough for 3 s after a node has fallen silent, and in the last 2 to 3 s of any lease whose holder has not been renewing within half of its TTL | Stops while they are, or until it counts as a [slow replica](../docs/overload.md#a-sick-node) | Yes |
| A node cannot end leases as fast as they run out | Slows to its pace, unless it is among the slowest tenth | Yes, leaving 2 s |
| Most nodes cannot end leases that fast | Slows to the pace of the slowest serving node outside the slowest tenth, but to no less than a third of the pace that most need | No |
| The leader has logged the expiry of 32,768 leases and keys that it has not applied yet. Above 200,000 leases that number grows in proportion, up to four times | Stops, unless the leader is 3 s behind | No |
| Most nodes are 2 s behind | Runs at a quarter of its speed, or of their pace. A node that has stopped serving counts so while it still applies entries, and a client has been connected to it in the last 4 s | No |
| Most nodes' front ends are N seconds behind, as when logins wait that long | Runs at 1/N of its speed, from a quarter down to 1/64 | No |
| Most nodes have just fallen silent, or stopped serving less than 20 s ago | Stops | No |
| There is no leader, no voter serves, or nothing has committed for 0.5 s and one sync | Stops | No |

A node *has clients* while one is connected, and for a TTL, at most a minute, after it has granted or renewed a lease. Its *pace* is the clock speed that would keep apply 90% busy.

## The survey

| Answers | Usual wait |
|---|---|
| All four, and any learner that may have been promoted | One round trip |
| Three, one of them the leader of the highest term | One round trip |
| Three that it has *fenced*, by moving them to a later term. A voter refuses that while it hears a leader | 0.3 s |
| Two, if its log has all that its [restart note](../docs/internals/consensus.md#runs-and-the-restart-note) records. It then needs no floor | One round trip with a leader, and 0.3 s without |
| Two that it has fenced, if the operator has vouched for its disk. It logs a warning | 0.3 s, or 3 s with `--trust-disk` |

## Files

| Path | Contents |
|---|---|
| `identity`, `whereabouts`, `peer-url-aliases` | The member and cluster, the last membership, and the URLs at which the node last served |
| `log/*.log` | Entries, the term, the vote and members' runs, in segments of 16 MiB. `--wal-dir` moves this folder |
| `log/stamp`, `log/birthmark`, `log/synced` | The log's incarnation; an inode that tells a copy; how far it is synced |
| `log-reach*`, `log-in-use`, `log-moves` | The data folder's record of the log, which tells one that was rolled back, copied or left behind |
| `checkpoints/*.checkpoint`, `*.run` | The index of every live key, at 13 to 55 bytes each; and the values |
| `history/*.history`, `dates` | Every change, indexed by key; and history's clock |
| `takeover`, `takeover-spare`, `superseded-ID/` | The node's part in a takeover, and its earlier files. If both records are damaged after it finished, delete them |
| `audit/`, `replicas`, `archives`, `withdrawals` | The audit stream; replicas lately seen; how far each backup has read; lock keys left to withdraw |
| `ballast` | Room for the checkpoint that frees a full disk |

A folder of format 1 has whole records in its checkpoint, and perhaps a delta in `deltas/`. Both are
loaded before the node serves, and its next checkpoint replaces them. A crash leaves one format or the
other, whole. From then on a build of format 1 refuses the folder. Snapshots and backups have whole
records in both formats, so the builds exchange them.

The layouts of a log segment, a checkpoint and a history segment:

```text
segment = preamble | salt | frame | frame | ... | blank | zeroes or leftovers
frame   = header: length, frame number | term, vote, first and last index | entries | padding
```

```text
index = preamble | head | leases | keys | keys | ... | footer: log position, membership, runs, chunk lengths
run   = preamble | block of 64 KiB | block | ... | footer: each block's length and first key
```

```text
preamble | earlier values | changes | index by key | revision marks | footer
```

## A node's code and threads

| In `machine/` | Job | What other jobs use |
|---|---|---|
| `boot/` | The order of a start (`startup.rs`): enrolment, log repair, recovery and launch. Also salvage | `LogFacts` |
| `commit/` | Write admission, the driver of consensus, waiting callers, writing and trimming the log | `LogHolds`, `PendingWithdrawals` |
| `apply/` | Applies entries, answers callers, compares state hashes | `AppliedState` |
| `checkpoint/` | Schedules, writes, merges, fetches, loads and scrubs checkpoints | `NewestCheckpoint`, `CheckpointStore` |
| `history/` | Fetches missing history, and decides on compaction | `HistoryTransfers`, `RetentionPoll` |
| `space/` | Free space, the ballast, other voters' full disks and quotas | `DiskSpace` |
| `membership/` | The known members, and the checks before a removal, a promotion or a new peer URL | `ClusterView` |
| `takeover/` | Both sides of a [takeover](../docs/sites.md#take-over). A start finishes one before anything else | |
| `protocol/` | The calls between peers, which `session.rs` answers | |
| `disk/` | The folders, and the small files that say whom they belong to | |

`Store` has the handles in the last column. Each has its own locks, so reads of two are not atomic. Jobs import the store, and handles,
`protocol/` and `disk/` do not.

| Thread | Does | Niceness |
|---|---|---|
| `consensus`, three | Take turns at Raft, the log's sync and applying small entries. One is always free for heartbeats | 0 |
| `apply`, `apply-helper` | Larger entries and any backlog | 0 |
| `peers`, `log-reader`, `fetch`, `audit-stream`, `logging` | Dials and pings; old entries; values that a call awaits; output | 0 |
| `history`, `log-keeper`, `loader`, `notary` | Seals history; prepares segments; loads values; records how far the log reaches | 2 |
| `shard-N` | Client connections and their calls | 5 |
| `checkpoint`, `backfill`, `canvass`, `audit`, `reader-N`, `bcrypt-N` and others | Background work. `audit` compares state hashes | 12 |

## A start

| An empty node with | Does |
|---|---|
| `--initial-cluster` naming several members | Joins them if they are a cluster. Otherwise it founds one with them if all their peer URLs are on loopback, after `tidewater init`, with `--initial-cluster-state new`, or if one of them was restored or imported. Failing that, it waits. |
| No other member named | Founds a cluster if its peer URLs are on loopback, after `tidewater init`, or with `--initial-cluster-state new`. Otherwise it joins a cluster that dials it, and stops if none does for 20 s. |
| `--initial-cluster-state existing` | Takes the id that `member add` gave its peer URLs, once the cluster has a leader. It stops if nobody answers for 20 s. |
| `--replica-of` | Asks for up to 20 s, and takes a random id. |

A node with a used folder goes straight to the survey, unless it:

| Is | Then it first |
|---|---|
| The only voter, or one of two | Listens, and asks the members that it knows and those in its flags. Its disk may be from before the cluster grew, and it adopts a newer member list |
| Not at its member's peer URLs | Asks there, and waits while its own incarnation answers. Unless `member update` has moved it, or `--member-moved` vouches for that, it also needs answers from a majority without it |
| On a copy | Becomes a new incarnation if its original answers, or if the original voters are a majority. Otherwise it keeps its incarnation once every voter answers, and the survey does not count its log. One from before a change of voters does so only if most members are copies |
| At peer URLs that its folder gives to another member | Stops, unless it has the folder's name and a peer says that the URLs have changed hands |
| A replica | Asks its sources. It stops, then or later, if none is of its cluster and most are of another that has a leader |

| Until a value is in | What happens |
|---|---|
| Puts, deletes, expiry, the quota, counts, keys-only reads, and comparisons of revisions or leases | The stub is enough |
| A read, `prev_kv`, or an election's value | The call waits for the blocks that it needs, and takes no lock. Calls take turns, a block at a time |
| A comparison of values, or `ignore_value` | The node that takes the call loads them before it proposes. Each other node does so before it applies, and its later entries wait |
| A watch with `prev_kv` | It catches up as it would from disk |
| Sealing history, and so checkpoints | The segment *borrows* the value: it stores the stub, and no run is removed |
| A backup, a merge, or a snapshot for a peer | They wait until every value is in |

## When a client moves

1. **One budget.** Every wait is made of the client's *patience,* which starts at 0.1 s. Each probe, knock, failed dial and move doubles it, up to 3.2 s. Only success restores it: an answer takes a tenth off, at most once a second. Twice the round trip is added.
2. **Ask once whether the node is alive,** when it has owed an answer or a greeting for that long. The probe is `Health/List`, and any byte answers it. Before the greeting it is a *knock:* open a TCP connection and close the sending half. A running server closes its half at once, however busy, and a frozen one does not. A reset says to dial another now.
3. **Wait for a live node in silence.** Probe again only after ten times the patience. A client in line keeps its place, and looks at one other node after 2 s and whenever its wait has doubled. If it was greeted late and is still not served, it looks from 8 s on.
4. **Otherwise dial one other,** after as long again. At most two dials exist. Closed ports cost no patience, and are tried every 0.16 s.
5. **Make before break.** Leave only when another node has greeted. Then renew at once, resume each watch, and read the session's keys again.
6. **A late session does not wait as a newcomer does.** From half of its TTL unrenewed, it waits at most an eighth of the TTL at a silent node. It also gets a loan: the patience falls to 1/32 of the TTL, and it may make eight *hasty* dials that far apart, whatever a knock says. Until ten answers, and two for each such dial, have repaid that, the patience falls only to a quarter, and a search has one hasty dial. One dial always keeps its place in a line, or waits 6.4 s for a sign of life.
7. **A stalled client blames no node.** If its own timer is late, it first waits as long again.

So a silent node is left after 0.2 s, and two after 0.6 s. With no budget left, a session of 8 s has passed both 4.5 s after its last renewal, or 6.3 s if its loan is spent too.

Under TLS, a client that has been served lists `tidewater-session` among its ALPN protocols, and passes a node's line. A new Go client lists `tidewater-new`, and costs no handshake while it waits. Java lists neither.

A live node may give *advice* to move. A client takes it while its patience is at most 0.4 s, or below the ceiling if it has yet to be served. Otherwise it does so once in ten times the patience, or in place of a loan's hasty dial. A late session leaves a node without a leader within a quarter of its TTL.

Each address of a name counts as a node. Clients also learn the members and a few edges or replicas, and fall back on them when the given endpoints fail. Java and Python first knock, so they wait for none that is out of reach. Behind an [HTTP proxy](../docs/deploying.md#proxies), known by a `server` or `via` header, clients repeat a late read or renewal on a new stream, and Rust and Go a watch too. Java also knows one by answers from two members on one connection. Python speaks HTTP/1.1, so it can only knock: it moves when a call has had no answer for 5 s, or ten times the patience if that is longer. A TCP proxy answers knocks for a silent node, so its loan also pays for five extra renewals.

## Edges

- **It takes the source that costs least:** one in its own `--site`, a follower, and one with few edges. A lag of 150 ms beyond the others' counts as much as a follower's whole share of edges, so the leader feeds some only while followers are behind. About a tenth of a follower's edges leave it in a second, and then stay put for 5 to 20 s, unless their source is far behind the other followers. An edge moves once its writes are answered. One with waiting Lock or Campaign calls stays, unless its source is 0.5 s behind.

| A call | Costs a trip to the source |
|---|---|
| A write, a renewal or a linearizable read | Once, shared with others. A busy link gathers them for 0.25 ms for each of the source's edges, up to 4 ms |
| The first read or watch of a range | Once more. After 16 ranges in one directory, such as `/services/`, the edge takes all of it, if that fits, however little of it is watched. Single keys come alone. It drops each 30 s after its last use |
| The read of a waiter in etcd's lock and election recipes | Until the edge has passed on one for each 32 KiB of the directory, and takes that |
| A watch from before the edge had its range | For each page of history |
| A read of an old revision, of part of a range that it lacks, or as a stream | Always, with the whole reply |
| Lock, Campaign and operators' calls | Always. A grant takes one more |

`--edge-memory-bytes` is a quarter of the edge's memory by default. Half of it is for keys, and one range may take half of that. When they are full, the edge drops the keys that were read least lately, and passes those reads on. Watches need no keys, but keep them while half of that room is free. A quarter is for recent changes, and a quarter, or 16 MiB if that is more, for replies that it passes on. A longer reply fails with OutOfRange. One watched revision may briefly take 64 MiB more, and a longer one makes the edge fetch its keys again. A source keeps up to 128 MiB of recent changes for its edges.

Besides, each single key that an edge follows takes about 750 B there and 500 B on its source. For reads it follows one for each 2 KiB of the setting, up to 262,144, or an eighth as many ranges. It passes further reads on.

## Overload

[The rules of 0.5.0](overload-rules-of-0.5.0.md) have more on credit and memory.

1. Consensus, on threads of a higher priority.
2. Work that a shard has begun. Sockets queue to be read, 32 at a time, so a call waits for a backlog once. A connection's waiting calls resume for 1 ms at a time.
3. Renewals, health checks and the calls of admitted clients, as they are read.
4. Work that can wait. After each *pass* over the above, a shard gives a few turns to connections that are owed events, and a few to
   [new clients](../docs/overload.md#admission). So renewals stay prompt, and the rest share what is left.
5. The parts of long messages, 32 at a time. On a full shard they still get an eighth of its time.
6. Reading for catch-ups and large lists, on threads of a lower priority.

| When | Brief event delay; long one |
|---|---|
| There is room | None |
| Clients are starting | 160 ms, or less for just a few |
| A queue stands on the shard, and it is busy 75 to 100% of the time | None; up to 3 s |
| 3 to 20 ms stands on the link | Up to 3 s; 3 s from 6 ms on |

**Event delay.** Socket writes are most of the cost, so a connection's events wait to share one, or leave sooner with a renewal's answer.

| Events | Delay |
|---|---|
| On a key with one or two watches on the shard, such as a lock's predecessor | None |
| On a single key that is leased or deleted, or that has nine tenths of the audience of the shard's most watched key. Those that Lock and Election calls wait for | Brief |
| Others, on a *patient* stream: a Watch call with the metadata `tidewater-patient: 1` | 3 s, even on a calm node |
| Others, on a connection with over four watches, if it has a session or over 128 connections wait | Long |
| The rest | Brief |

A key's first unsent change decides its delay. A small audience hardly waits unless it is patient, since 128 deliveries in each delay may go early. Progress requests are answered at once. If a burst of events to hundreds of a shard's clients makes a queue of 10 ms on the link, later ones are spread over 0.4 to 1 s. That fades within minutes.

| Metric, after `tidewater_` | Shows |
|---|---|
| `network_queue_seconds`, `shard_queue_seconds`, `apply_lag_seconds` | The three queues |
| `shard_busy_percent`, `event_hold_seconds`, `watch_lag_seconds` | The busiest shard, the long event delay, and how late the oldest event is beyond any wait for a renewal |
| `start_pace`, `call_delay_seconds` | Starts a second, and the mean sum of the three queues, which also shows a CPU that is withheld in slices |
| `deference_seconds`, `moves_asked_total`, `loses_packets`, `stopped` | What [placement](../docs/overload.md#placement) does |

| The window | When |
|---|---|
| Grows as starts end | Nothing below holds. It remembers no shortage for over 2 s |
| Is at most 32 | Apply, or an edge's source, is 250 ms behind |
| Shrinks, to about 6 | Over 30 ms stands on the link, beyond up to 30 ms that stands while hardly anyone starts. Or the shard is 250 ms behind |
| Shrinks, to 1 | The link has a queue, and over 2% of the packets to starting clients are repeats |

| A node that | Asks to move |
|---|---|
| Has a longer wait, at its own measured pace, than even lines would give, by a fifth and 0.25 s | The clients in line that make it longer, if they declare `moves` or check health as they wait. One of ours leaves before its handshake, since its [knock](../docs/clients.md#when-to-move) is reset |
| Is *slow:* its call delay is over the others' median by a fifth and 20 ms | Newcomers, unless the quick nodes have 1.4 times the mean of sessions. It holds greetings for up to 1.8 s, and resets knocks |
| Has had over 1.2 times the mean of sessions for 5 s, and has no line | 1% of them a second, or 5% if it loses packets, down to 1.1 times. Slow nodes are left out of the mean |
| Has been slow for 5 s, with over 100 ms from its shards and link alone | 1 to 5% of its sessions a second, until it is in time |
| Is sick or out of touch | Everyone whom it can |

| Sick means | It also |
|---|---|
| It repeats a tenth of its packets to the average live client, for 4 s if it has over 128 sessions, and has at most 1.4 times the mean of sessions | Resets connections whose packets are stuck. It tries again after 20 s, and twice as late after each relapse, up to 320 s |
| A voter has much worse links than another, or is paused again and again | |
| A replica or an edge has lagged by 0.5 s for a second, or an edge was paused again and again, in the last 20 s | Feeds no others, and the lease clock does not slow for it |

Clients repeat a renewal every 500 ms until it is answered. If each repeat were logged, nodes that lag would multiply every node's work. So while rounds take over 300 ms, a shard leaves out a lease whose earlier [slack](../docs/guarantees.md#p7-leases-never-expire-early) should outlast the round, and looks it up afterwards. It answers if the lease is gone or has a TTL and 150 ms left, and otherwise logs the renewal after all.

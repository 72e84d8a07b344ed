# The finer rules of a node and its files in 0.5.0

> Area: storage. Status: current. Result: The rarer cases of identity, checkpoints, full disks and recovery, as released.

[Inside a node](../docs/internals/node.md) and [Storage](../docs/internals/node.md#storage) have the design. These are the details of `25792395`.

## Threads

| Thread | Does | Niceness |
|---|---|---|
| `consensus`, three | Take turns at Raft and the links to peers. The one that ran a round goes on to apply up to 16 KiB of entries, and to make one write and one `fdatasync` for all that waits. One at most applies and one syncs, so the third is free for heartbeats | 0 |
| `peers` | Dials, accepts and pings peers | 0 |
| `log-reader` | Reads old entries for replay and for peers | 0 |
| `apply` | Applies larger entries, any backlog, and everything for 60 ms after a job that took 1 ms. Whichever thread applies lets readers in about every 100 puts or after each shared batch, and answers callers directly | 0 |
| `apply-helper`, up to three | With four cores or more: [share large batches](../docs/internals/architecture.md#parallel-apply) with `apply` | 0 |
| `fetch`, three | Reads values for calls that come before the loader | 0 |
| `audit-stream`, `logging` | The server's: they write [the audit stream](../docs/security.md#audit) and log lines, so that no call waits for either | 0 |
| `history-index`, `history-free` | With four cores or more: index recent history, and free what has been sealed. `history` then also seals two segments at once when two are due | 2 |
| `history`, `log-keeper`, `loader`, `notary` | Seals history; prepares log segments and watches free space; loads values; records how far the log reaches, and that the node has caught up | 2 |
| `shard-N` | The server's: client connections and their calls | 5 |
| `checkpoint`, `backfill`, `canvass`, `audit`, `diagnosis`, `chores`, `peer-call` | The jobs described below. `canvass` asks the voters how much history they can afford; `audit` compares state hashes; `diagnosis` looks for empty voters while cut off | 12; a pressing checkpoint has 2 |
| `reader-N`, `bcrypt-N` | The server's: catch-ups and large lists; password checks | 12 |

Only reads of keys and leases take the state's lock. The access rules and the revision can be had
without it, and `tidewater_state_lock_wait_seconds_total` counts the time that shards still wait.

## Identity

The data folder's `identity` has the member's id, the cluster's id and lineage, and the newest member
list. Flags about the cluster decide who the node is only while that file does not exist. The log has a `stamp` with
the same ids and its [incarnation](../docs/internals/consensus.md#old-and-empty-disks).

| An empty node with | Does |
|---|---|
| `--initial-cluster` naming several members | Joins them if they are a cluster. Otherwise it founds one with them if all their peer URLs are on loopback, after `tidewater init`, with `--initial-cluster-state new`, or if one of them was restored or imported. Failing that, it waits. |
| No other member named | Founds a cluster if its peer URLs are on loopback, after `tidewater init`, or with `--initial-cluster-state new`. Otherwise it joins a cluster that dials it, and stops if none does for 20 s. |
| `--initial-cluster-state existing` | Takes the id that `member add` gave its peer URLs, once the cluster has a leader. It stops if nobody answers for 20 s. |
| `--replica-of` | Asks for up to 20 s, and takes a random id. |

It joins a cluster that has its token and lists its peer URLs, once that has a leader. Having heard of one, it founds no empty cluster until it is restarted. To found one, it
waits for all the members to answer that they are new, and logs which have not. Member ids come from the
token and the URLs. Each founding draws a new cluster id.

Nothing is founded before the node has listened for members that dial it, since it may be a wiped
member whose flags are out of date.

| Its peer URLs | It listens for |
|---|---|
| Are on loopback, and it listens there itself | 0.5 s |
| Are any others | 1.5 s, or 5 s before it founds a cluster alone |

It calls back whoever dials it, and founds nothing while one does not
answer. It heeds their cluster if its flags name nobody else or give that cluster's id, or if it must
join and has the cluster's token, unless that is the default. A node that has a log or a checkpoint,
but no identity, never founds.

Where only some founders were restored or imported, the empty ones fetch the data before they vote.
Nobody serves until two of three vote, or four of five. A folder that was restored as a cluster of one
is refused while `--initial-cluster` names others.

A node with a used folder goes straight to the [survey](../docs/internals/consensus.md#the-survey), unless it:

| Is | Then it first |
|---|---|
| The only voter, or one of two | Listens, and asks the members that it knows and those in its flags. Its disk may be from before the cluster grew, and it adopts a newer member list |
| Not at its member's peer URLs | Asks there, and waits while its own incarnation answers. Unless `member update` has moved it, or `--member-moved` vouches for that, it also needs answers from a majority without it |
| On a log that only 0.1.0 has written | Needs answers from a majority. If the cluster has left that format, the folder is a copy |
| On a log that ends before its checkpoint, in a folder of format 1 or 2 | The log may be left over from a move to `--wal-dir`. The node goes on if the voters with whole logs are in every majority, or if it makes a majority with them and no other log is in doubt. The survey then takes neither `--trust-disk` nor a second such log for a witness. Otherwise it waits and changes nothing: start it with the flag. A lone voter stops |
| On a copy | Becomes a new incarnation if its original answers, or if the original voters are a majority. Otherwise it keeps its incarnation once every voter answers, and the survey does not count its log. One from before a change of voters does so only if most members are copies |
| On a log that the data folder has seen longer | Applies the rule for a log that ends before its checkpoint, and keeps its incarnation |
| On a copy of its log that ends before the data folder's note or its own `log/`, or on a copy of the log alone after a crash | Also applies the rule for a log that ends before its checkpoint |
| At peer URLs that its folder gives to another member | Stops, unless it has the folder's name and a peer says that the URLs have changed hands |
| A replica | Asks its sources. It stops, then or later, if none is of its cluster and most are of another that has a leader |

A running node calls back any other cluster that dials it as a member. If that cluster has a leader:

| And | The node |
|---|---|
| Has this node as a founder, while this node's cluster began empty and is the younger | Stops as diverged. Save what it was given meanwhile, and start it with empty folders |
| Has a member that `--initial-cluster` names, while this node is its own cluster's only voter | Stops, changing nothing. It also checks this as it starts |

A node that finds another cluster at a member's peer URL asks whether it is a
[successor](../docs/backup.md#if-the-old-cluster-comes-back). If the node has had no leader since it started, or for
10 s, it ignores consensus until it knows, for at most 10 s after its checkpoint has loaded. A start does not wait for this: the dials have the
three heartbeats for which the survey waits for stragglers.

## Checkpoints

A checkpoint is an [index of every key, and runs of values](../docs/internals/node.md#formats). One is due when the
log since the last would take 0.4 s to read at 125 MiB/s and to replay: about 75,000 puts of 256 bytes,
or 35,000 of 1 KiB, or their like in renewals, expiries, keys that are compared and values that `ignore_value` keeps. An index that takes several times as long to read is
written that much less often. So is that of a large fleet, counted at the recent peak of its leases: the period is 1.2 s for 100,000, 2 s from 170,000 to 400,000, and 12 s for a million. `--snapshot-count` can lower the period. The members take turns, a
second apart, which may delay a checkpoint by up to one more period. A mass expiry of more work than that brings them closer. One is also due when the disk is [short of room](../docs/operations.md#a-full-disk).

**Replay is held to [a limit](../docs/guarantees.md#how-long-a-start-takes)**, in a flood and during a load alike. It is five periods, but for a large fleet at most 5 s or two and a half periods, whichever is more.

| When | What happens |
|---|---|
| The member's turn | A checkpoint is due, and gives way to clients. While values are [loading](../docs/internals/node.md#starting-cold), a member lets every other turn go |
| The next member's turn, or in a flood two periods after the last checkpoint | It is *pressing*: it waits for nothing, and outranks clients for cores and the disk. During a load it is so from its start |
| Three fifths of the limit | It is pressing in any case. [Write credit](../docs/overload.md#write-credit) slows writes, so that the rest lasts until it is done |

Writes never stop for this. A node allows its own clients their share of 8 MiB/s, or of 200 bytes a second for each lease if that is more. It asks the others for no less than that, nor than 20 MiB/s,
or for nothing if its checkpoints take over 5 s. The first checkpoint after a start is paced as if it took that long. A node whose checkpoints come to take over 2 s can pass the limit, by what is
written during two of them. So can a single vast deletion, since credit cannot split it.

Runs are merged between checkpoints, from memory, so a long merge never lengthens replay. The newest are
merged with the one before when they reach twice its size, and all when a fifth of their bytes is dead.
In a flood merges wait, until there are 24 runs or a third is dead.

The log keeps 64 MiB, or an eighth of the checkpoint's size if that is more. For a peer that is
catching up it keeps up to 512 MiB plus twice the checkpoint's size, so that the peer does not need a
second snapshot by the time it has loaded the first. For a [continuous backup](../docs/backup.md#failures) it keeps up to 512 MiB.

## Catching up and repair

A node that is too far behind pulls a snapshot of a peer's live state into a new checkpoint. It first
replays what it knows to be committed and keeps that history, unless a damaged value holds it up. A member also waits, for up to 5 s, until the sender has written the history that the snapshot skips. It then
starts from that as from a cold disk, and drops its old state before the values come, so its memory does not double.
Once it is serving it asks each member which history it holds, and fetches what it skipped, newest
first. A member sends its history to one node at a time, so many new replicas take turns. It streams pages of 4 MiB, even of one vast deletion, though the receiver holds such a revision whole until it is written. A node of an earlier build takes only whole revisions, and is sent none over 64 MiB. Until a node
has it all, `status` fails, a learner is not promoted, and a member that has just started is [not ready](../docs/monitoring.md#health-checks). No member is removed unless the others are
known to hold every retained revision between them.

If every member answers that it lacks a revision, they piece it together from what their damaged files have left of it. If that fails, the leader compacts past it, so watches that need it
fail with "compacted". While a member does not answer, they wait: it may have the only copy. To stop
waiting, compact.

## What is shared

| Work | From |
|---|---|
| Ending leases | 512 keys that are due in one log entry |
| Puts, with any grants and renewals between them | 256 in a row in one log entry |

A transaction counts as puts if it compares single keys, succeeds, and only puts, as a campaign of etcd's `Election` does. Its other branch may only read.
On nodes that do not answer it, it may also make two reads, as etcd's `Mutex` does.

While the leader's apply is behind, it makes [fewer and larger entries](../docs/internals/consensus.md#rounds). So a cluster that keeps up uses one thread for its puts, which costs the least CPU.
A follower or replica with slower cores than the leader may fall behind on entries that are too small to share.

These are applied by one thread, and end a row:

- Deletions, revocations, the Lock and Campaign calls, other transactions, and any command that is refused.
- A put with `prev_kv`, `ignore_value` or `ignore_lease`.
- A comparison of a key that the row has put, and a put under a lease that another user has used in the row.
- A write whose quota or [tenant's limit](../docs/capacity.md#tenants) has less room than the whole row takes. A row has at most about 800 puts.
- Every put while an alarm is raised, a restore holds grants, or a user's session is charged for the quota's reserve.

## What it costs

- Readers wait for a whole batch: up to 2,048 deleted keys or 800 puts, which take one or two milliseconds.
- Sharing adds CPU, mostly to wake the helpers. They sleep between batches.
- Apply takes over any work that a helper has not begun. It does wait for a helper that loses its core in the middle of a job, and that time counts
  when [expiry is paced](../docs/guarantees.md#how-late-a-lease-can-expire).
- Helpers also touch fresh memory before apply needs it, which keeps up to 8 MiB ready for each thread.

## The data folder

| Path | Holds | Size |
|---|---|---|
| `identity` | The member id, the cluster's id and lineage, and the last known membership | Bytes |
| `peer-url-aliases` | The node's URLs in `--initial-cluster`, if they are spelt differently from those that it advertises | Bytes |
| `whereabouts` | The peer URLs at which the node last served. At others it may be a clone | Bytes |
| `log/<number>.log` | Log entries, the term, the vote and the members' [runs](../docs/internals/consensus.md#runs-and-the-restart-note). `--wal-dir` moves this folder. | 16 MiB each |
| `log/stamp`, `log/birthmark` | The incarnation, member and lineage of the log, and an empty file whose inode tells a copy from the original | Bytes |
| `log-moves`, `log/log-moves` | How often the log has moved to another folder, which tells one that was left behind. A backup refuses such a log. If the node went on with a copy of it, a start counts it as lost | Bytes |
| `takeover`, `takeover-spare` | The node's part in a [takeover](../docs/sites.md#take-over), twice. If both are damaged the node does not start; delete them if that takeover had finished | Bytes |
| `superseded-ID/` | The files that the node had before a takeover, until you delete them | As they were |
| `log-in-use` | Names the log from a start until a clean stop, which writes `log-reach` a last time. After a crash, a lone voter [refuses a copy](../docs/operations.md#move-the-log) of that log | Bytes |
| `log-reach` | The term, the committed entries and the last entry that the log has synced, which tell a log that was rolled back. Also its own inode, since only the original can show that the log is current. It gets a new file within half a second of any growth of the log, so a copy that was written over the folder shows. So does a blank note | Bytes |
| `log-reach-spare`, `log-reach-at-…` | One empty file. While the disk has no room for a new `log-reach`, its name records how far the log has synced, and its own inode | Nothing |
| `log-reach-changed` | Only where files have no birth time or generation: the change time of `log-reach`, which tells the original if a mount gives it another inode number | Bytes |
| `log/synced` | How far the log is known to have been synced, and its term, vote and last entry there | Bytes |
| `checkpoints/<log index>.checkpoint` | The *index*: leases, users, members, [times and causes](../docs/commands.md#whose-clock), and every live key at that log index, without values | 13 to 25 bytes a key, or 55 for a UUID |
| `checkpoints/<after>-<through>.run` | The values that were written in those revisions and still live at their end | Up to a quarter more than the live data, or half after a flood; one more copy while all are merged |
| `checkpoints/….run.patch`, `.patching` | One step of shrinking a run on [a full disk](../docs/operations.md#a-full-disk), and the run meanwhile. A start finishes the step, or gives it up if the run has no room to grow. On a full disk that copies on write, it reads the run through the patch instead | About 8 MiB, and the run |
| `history/<after>-<through>-<time>-<serial>.history` | Every change in those revisions, indexed by key. One that [borrows values](../docs/internals/node.md#starting-cold) has `-borrows` after its serial | About 40 MB each |
| `audit/` | [The audit stream](../docs/security.md#audit), unless `--audit-output` names another place | Up to `--audit-max-bytes` |
| `dates` | History's clock, and the ages of its newest revisions | Kilobytes |
| `replicas` | The replicas that were lately seen, so that [`kick`](../docs/commands.md#finding-a-client) can name one that is silent | About 100 bytes each |
| `archives` | How far each [continuous backup](../docs/backup.md#failures) has read, and hashes of their folders' paths | Bytes |
| `withdrawals` | The keys of failed Lock and Campaign calls that the node could not take out of line before it stopped | Bytes |
| `ballast` | Room for the checkpoint that frees a full disk | 4 MiB, or one and a half indexes |
| `*.tmp` | A file being written or removed | Removed at start-up |

## Reading history

Each read also makes one probe of every segment that it spans.

| Read | Cost |
|---|---|
| A watch of a narrow range | It looks its keys up in the index, and fetches only their changes |
| A watch of a range, or one hot key, with more than about one change in 24 | A scan, unless the other changes are large |
| Many narrow watches at once | Once a segment has had two small reads for each 256 KiB, it is read in blocks of that size, which the page cache shares |
| A range at an old revision, in either order of keys | The old values of about as many keys as it returns, and as its filters pass over. Nothing is kept between pages |
| Its count | No value. In segments of format 1 it reads the range's changes |
| The same, sorted by anything else | The old value of every changed key in the range, up to 4,096 keys or 8 MiB at a time |

## Memory

A live key takes its key, its value and about 120 bytes, which the allocator rounds up by as much as
a quarter: about 1,300 bytes for a value of 1 KiB. A client connection that has listed and watched 20
ranges takes about 32 KiB, and an idle one with TLS about 13 KiB, so leave room for the clients of a node that is down.

None of this grows with the length of history, apart from 48 bytes for each segment.

| Part | Bound |
|---|---|
| The newest changes, for live watches and short catch-ups | 64 to about 130 MiB, part of it shared with live keys. If the disk stalls, applying stops at 384 MiB. |
| Segment indexes and decoded records, shared by all catch-ups | 128 MiB |
| Open segment files | 128 |
| A checkpoint or a merge being written | Only the records that are overwritten meanwhile. If they take the node past fifteen sixteenths of its memory, the merge is given up, and writes and renewals wait for the checkpoint |
| Buffers for clients | [One budget](../docs/overload.md#memory) |
| Values being loaded | About 100 bytes more for each key, and the records that are overwritten meanwhile. Up to 256 MiB of those stay until history has them |

Files are read with `pread` and never mapped, so the rest is the kernel's page cache.

## A full disk

With under 32 MiB free, or too little for its next checkpoint, a node refuses puts and grants with `database space exceeded`. Deletes, renewals and
compactions go on, and so does a transaction that deletes at least twice what it puts. Delete what you can, and compact: puts resume by themselves, once a spent ballast fits again.
While the voters with room are a majority, [sessions' leases and keys](../docs/capacity.md#memory) go on too, as at the quota, except at a node whose log waits. A replica that is full may refuse them too. If the store has filled that voter, they stop while its log and next checkpoint still have 16 MiB to spare.
A request with `ignore_value` needs the values that it keeps to fit once for each member, so split a large one that is refused.
A user's disk quota counts as another program's use of the disk, from a write that fails until 2 s later, or up to a minute if that keeps happening.
A file system that reports no size counts as having room until a write fails. For a minute after that, its size is what the node's files then took. No room has been kept for a checkpoint by then, so set `--history-budget-bytes` to what it can hold.

| When | The node |
|---|---|
| The log since the last checkpoint reaches half of the free space | Writes a checkpoint, so that the log can be trimmed |
| The disk is full | Writes a checkpoint for each 16 MiB of log, and after deletions. The log waits rather than take its room, and is trimmed even while new entries do not fit |
| Under 192 MiB are free | Unlinks compacted history at once |
| The same as its history grows, or a merge does not fit | Drops its oldest history, down to its own budget, unless it is the only voter |
| A history segment would leave under 32 MiB, or too little for the next checkpoint | Keeps it in memory, and writes it once it fits |
| A checkpoint cannot wait for that | Writes that history first, if it leaves 16 MiB and the next checkpoint's room |
| A checkpoint did not fit, and the log waits or the node's own files fill the disk | Gives it the ballast, and then the oldest history. If that is too little, the log takes the rest, and you may have to add room |
| It is stopped after such a checkpoint | Writes that history if it leaves 4 MiB |
| History that it dropped is still in memory | Serves it, and writes it again once that leaves 64 MiB beside the next checkpoint, or 4 MiB at a stop. Until then a removal or a promotion does not count on it |
| The disk is full, and a quarter of the data has been deleted | Writes every value anew, if that fits in the free space and the ballast |
| That does not fit, or a merge does not | Writes one run at a time anew, of those that are an eighth dead and whose live part fits |
| The disk is full, and no such run fits | Shrinks a run inside its own file, if an eighth or 32 MiB of it is dead. That writes its live part twice, 8 MiB at a time |
| The disk is full of the node's own files | Drops all but the newest history. If that is not enough and it votes, every node refuses puts other than sessions', unless it has already fallen behind |
| It has fallen behind, and a snapshot does not fit beside its checkpoint | Writes only the values that have changed since, if need be in place of its oldest history. If even those do not fit, or its checkpoint is damaged, it waits, since it erases nothing before the replacement is durable. Add room, or empty its folder while the others are sound |
| Something else has filled it | Drops history beyond its budget as above, and the rest only to keep its log going, and falls behind when there is none. The others refuse puts only if they are no majority |

A segment that is kept in memory becomes a gap before writes would have to wait, or if the node crashes after a checkpoint that could not wait for it. So does history that a node had yet to write when it lost its checkpoint, unless it can replay. Peers fill such a gap once there is room. If none has it, it is compacted. On a full disk a node may also
drop a compaction's own revision, since that is often the deletion.

## Sharing the disk

All that a node reads and writes counts against one budget, of three quarters of the disk's speed. A
`--wal-dir` has its own. An operation counts as at least 32 KiB. The order of service is:

| Work | Longest wait for each read or sync |
|---|---|
| The log, reads that someone waits for, and a seal or checkpoint that is falling behind | None |
| Sealing, merging and scrubbing history; new log segments | 10 ms |
| Checkpoints | 20 ms |
| Loading values | 20 ms |
| Merging runs | 80 ms |
| Scrubbing the log and checkpoints | 160 ms |

Files that are read in the background get no read-ahead. There is nothing to set: the node measures the
speed from its own long reads and writes, beginning with those of its start. To notice a faster disk,
background work that lasts fills the disk for a moment about once a minute. Another program's I/O shows only as a slower disk.

## Recovery

Storage assumes that a synced write stays, that a rename is atomic, and that a power cut leaves
each 512-byte sector of an unsynced write either old or new. The log also survives a power cut that spoils the 4 KiB blocks being written. A read that fails is repeated for up to 3 seconds, once a minute for each disk. After that it is damage
like any other, and peers are asked at once. But it may pass, so history and values are given up only after five minutes of failures, and a checkpoint that was set aside is tried again until it is replaced. Damaged bytes are never served, and no file goes before its replacement is durable.
A node without peers that needs them stops with a message that names the loss, and leaves its files.

| What is found | What happens | Test in `crates/storage/tests` or `crates/node/tests` |
|---|---|---|
| The log's last frame is torn, and was never synced | It is dropped; nobody was told of it. All nodes may have one at once. | `a_torn_tail_heals` |
| Damage to a spare segment, a segment's header, `log/synced`, or entries that the checkpoint covers | Nothing is lost, and no peer is needed. In segments that a start does not read, the scrub finds it. | `damage_that_nothing_needs_is_harmless`, `damage_is_refused_or_is_covered_by_the_checkpoint`, `a_lone_node_passes_over_what_it_does_not_need` |
| Bad frames or a missing segment, where a later frame or `log/synced` tells how the log ended | A gap. Before it joins consensus, the node fetches the entries from any peer, even a damaged one. It keeps its vote. | `gaps_on_every_node_cost_no_incarnation` |
| A gap that the peers have trimmed | The node sets its log aside up to there, keeps its vote, and fetches a snapshot | `a_gap_that_peers_have_trimmed_is_closed_by_a_snapshot` |
| The log ends before `log/synced` says, and nothing tells how. Or its blank is gone, and so is `log/synced`; or its end cannot be read | The node has forgotten its promises. Once the others have a leader, it sets its log aside and is admitted anew. | `a_lost_tail_costs_the_incarnation` |
| A lost tail, or a gap that no peer can fill, and no majority of whole logs | The node waits with its files, since what it cannot read may be the only copy of a write. If that lasts, [recover](../docs/operations.md#recover-from-a-lost-majority) from the folders. | `one_of_two_drops_no_lost_tail_on_its_peers_word`, `one_of_two_drops_no_lost_entry_on_its_peers_word` |
| A crash during a repair | The old log or the new one is there, whole | `a_crash_during_repair_loses_nothing` |
| A damaged index | The checkpoint is set aside until a new one reaches as far. The node replays its log if that reaches back far enough, and otherwise fetches a peer's. | `a_damaged_checkpoint_is_repaired` |
| A damaged or missing run | The node serves on, fetches those values from any peer, checks their digests, and writes its runs anew. A lone node replays, or stops if one of them is live; otherwise it compacts any history that needs them. | `two_damaged_nodes_repair_each_other_and_then_their_disks` |
| A crash during a merge or a migration | What no index names is removed | `a_power_cut_at_any_step_of_a_checkpoint_or_merge_leaves_a_whole_state` |
| A damaged `identity` | The node asks its peers | `a_damaged_identity_is_asked_for_again` |
| An `fsync` fails | The node stops. On restart it writes and syncs the last frame again before counting it. | `a_failed_sync_is_never_retried_into_a_success` |
| The disk is full | Writes that add data are refused. The log lives on its spare segments, then waits. All resumes when there is room. | `a_full_disk_is_its_own_error_and_passes` |
| A half-written checkpoint | It is removed, and the previous one is used | `a_crash_at_any_step_leaves_the_old_checkpoint_or_the_new` |
| A crash while sealing, merging or compacting history | Leftovers are removed, and replay rebuilds what was not sealed | `a_crash_at_any_step_loses_nothing_sealed` |
| A damaged history segment, found by a read or by the scrub of one segment a minute | What is intact is copied. A bad item costs its own revision, the two beside it, and that of its key's next change; they become a gap. What is left of them is kept, in case every peer has that gap too. | `damage_to_any_byte_is_never_served` |
| A gap in history, from damage or from catching up by snapshot | It is fetched from peers in the background, newest first. Meanwhile a watch there waits or gets Unavailable. [If no member has it](../docs/internals/node.md#catching-up-and-repair), it is compacted. | `a_jump_leaves_a_gap_that_a_peer_fills` |
| A file from a newer version | The node refuses to start | `a_newer_format_is_refused` |
| A read-only volume | The node refuses to start. `backup --from-data-dir` writes nothing, so it works. | `a_repair_on_an_overlay_leaves_the_disk_as_it_was` |

Damage costs a whole frame, so an entry survives if some peer has it in an intact frame. Repairing a
log writes it anew, which takes room for a second copy. Files that are set aside end in `.damaged`, and are removed once the node has caught up.

One case cannot be told from a torn write: the power fails, *and* the end of the log is damaged, in
frames that are all newer than `log/synced`. That file is synced about twice a second. To the cluster it is a disk that went back in time, which a node
checks for with its peers at every start. A sole voter has no such frames.

### Scrubbing

A running node reads its identity, log, index and runs back from the device at about 1 MiB a second,
and rests for ten minutes between passes. It repairs them from memory: it saves the identity again, or
writes a checkpoint and trims the log. Each find is logged as an error, `the disk has lost data`; replace that disk.

## The audit stream's rates

A call of the kinds `admin`, `backups` or `sessions` that fails before its caller's rights are known goes to `denials`, so a stranger can write nowhere else. A transaction gives a record for each change in the branches that it took, or in all of them if it failed or its outcome is unknown. A range delete gives one record with its bounds.

Not recorded: allowed reads, calls that a node turns away unread or for a tenant's rate, and what the store does by itself, such as expiry. A revocation names the lease and not its keys; a put's record names its lease.

Each kind's rate is limited, so that no flood rotates a record away within about an hour, or touches another kind.

- A kind may write an eighth of its share at once, and half of it in an hour. By default that is 80,000 logins at once and about 100 a second, on each node.
- Past that rate, each user and host still gets 10 records in 5 s, from a reserve of another eighth. A flood from many hosts can use up half of it, and hosts that keep asking for more only a quarter. The other half is for users with at most 10 records in 5 s on all their hosts.
- The rest are dropped, as are a transaction's records after its 1,024th.

## Certificates

| Part | Rule |
|---|---|
| Dates | Every certificate of the path must be valid now, including the trusted one |
| Issuers | Each needs `CA:TRUE`, room in its path length, and `keyCertSign` if it lists key usages. A self-signed root may be of version 1 |
| Sent certificates | A key among them is used only if a trusted authority's signatures lead to it. Unlike Go's, that search ends after 12 that lack the signature of the issuer that they name |
| The leaf | May have `CA:TRUE`. A client's may be of version 1 |
| Extended key usage | Each certificate that lists any needs `clientAuth` or `serverAuth`, as its role requires, or `anyExtendedKeyUsage` |
| Host names | Only `subjectAltName` counts. A wildcard stands for one label |
| The common name | May be a UTF8String, PrintableString, IA5String, NumericString, T61String or BMPString. The last of several is the user |
| Name constraints | Apply to DNS names, addresses, URIs and email addresses. They never limit the common name, and so not the user. A constraint of another type is refused if critical, and otherwise ignored |
| Policies | Constraints, mappings and `inhibitAnyPolicy` are enforced. No particular policy is required |
| Other critical extensions, negative serial numbers, SHA-1 and MD5 | Refused |

## The freeze guard

Every 50 ms the guard reads the node's CPU time. If no thread has run, it looks at the state of the main thread.

| The node is | Its connections are reset after |
|---|---|
| Stopped by a signal, a debugger or `gcore` | 0.3 to 0.4 s |
| Stopped again within 30 s of such a freeze | 1.5 s, so a node that stutters does not make its clients reconnect every second |
| Blocked in the kernel (state `D`), with no thread running | 1.5 s |
| Overloaded, or waiting for a core | Never |
| Still starting, or a member of a cluster with fewer than three voters | Never |

For 0.7 s after that, new connections are reset too. Later ones wait in the listen queue until the node thaws, so a client with no other
endpoint does not back off for long. Peer connections and `--listen-metrics-urls` are left alone.

A call in flight ends as `Unavailable`, and a write's outcome is unknown, as after a crash. Requests that the node had not read are discarded.
A node that thaws carries on, logs a warning, and counts the freeze in `tidewater_freezes_total`.

- It needs no privilege, and uses only system calls that the shipped systemd unit and the default seccomp profiles allow. If it cannot start,
  the node logs a warning and runs without it.
- A guard that is killed is replaced within half a second. The new one shares the node's memory, so `ps` shows that for both.
- It shares the node's descriptor table, so connections cost it nothing. `lsof` and `ss -p` list both processes for each socket.
- It has the node's command line, so `pidof tidewater` and `pgrep -f` find both. `pgrep -x tidewater` finds only the node. It ignores all signals but SIGKILL and SIGSTOP.
- The kernel kills it when the node dies. After SIGKILL, ports and the data folder's lock may stay held for a moment after the node's exit is reported: usually
  under 5 ms, or as long as closing all connections takes. A starting node waits up to 2 s for each.
- To imitate a silent machine with SIGSTOP, signal both processes or their group.

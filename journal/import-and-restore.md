# Import and restore

> Area: backup. Status: current. Result: Every member builds its folder alone, from the file and an epoch.

## Every member builds its folder alone

As with etcd, the operator runs the command once on each member. So the result may depend on nothing local. The restored leases' new ids and the cluster id are derived from the file and the options, and members that were given different ones refuse each other instead of diverging.

At first the token-signing secret and the ids of later leases were derived too. Both were wrong. Whoever had held the file could sign as root for good, a staging copy's tokens opened production, and two imports of one snapshot gave two clients the same lease and so the same lock. Mixing in the epoch would have mended the ids but not the secret, which must follow from nothing that an operator keeps. So both come from random bytes in the lineage's first log entry, and backups leave the secret out. A cluster of format 1 has no such entry and keeps what it has, which is why a rolling upgrade applies nothing differently.

## How far should a restore jump?

| Option | Outcome |
|---|---|
| A fixed step, like etcd's `--bump-revision` | The first idea. But restore, run, lose the cluster again and restore the *same* backup: the same revisions and tokens are handed out twice. That is a likely sequence in a bad week. |
| The local clock on each member | Members disagree. |
| The clock, rounded to an hour or a day | Two restores in one period collide, and members can straddle a boundary. |
| The first leader commits the jump | The nicest to use, but it puts a "not yet jumped" state into apply, history and the serving gate, for a path that runs once in years. |
| **The time in microseconds, given as `--epoch`** | Chosen. A cluster that makes fewer than a million revisions a second never overtakes the clock, whatever was restored before. It stays below 2⁵³ for two centuries. |

The price is one required flag for clusters of more than one, and revisions that take 8 bytes on the wire. A stale epoch from shell history, or a clock reset to 1970 by the very power cut being recovered from, is refused.

## Holding back grants is not enough

The plan was to refuse new grants until holders from the lost period have lapsed. But a holder lapses only if its lease is unknown. A client whose *session* is older than the backup and whose *lock* is newer renews happily against the restored cluster, while its key does not exist and someone else gets the lock. The reverse happens too: a lock released after the backup comes back under a live session, and is never released again.

Dropping all leases would fix both, and would delete data that merely has a TTL. So every lease gets a new id: old sessions hear that they are lost.

## Restored keys: discovery against fencing

Two faults pulled in opposite directions. Restored leases of 10 s ran out while grants were held for 60 s, so every healthy instance was unlisted for 50 s. And a restored lock key kept its create revision, so a token that had ended after the backup passed its fence again: an observer saw tokens 2, 4, 2. Keeping keys longer would have widened that from one TTL to 70 s.

| Option | Outcome |
|---|---|
| Drop keys that look like a lock's, `NAME/<lease>` | Many registries name instances in just that way. |
| Keep lease ids, so that instances simply renew | The two faults of the section above. |
| Grant leases during the hold, and refuse only new leased keys | Helps only an instance whose key has a fixed name, and a client may ask for its old lease id. |
| **Create every leased key again after the jump, and start its TTL when the hold ends** | Chosen. No old token matches, queues keep their order, and an instance has a whole TTL to return. |

The price: a lock that was held in the backup is free after the hold plus its TTL, 70 s and not 60 s for a lease of 10 s, and a dead instance is listed for as long.

| Holder | Its token | Its belief that it holds |
|---|---|---|
| From before the backup | Matches nothing | Ends at its next renewal, or its own TTL, which the hold covers |
| From after it | Matches nothing, and is below every new one | The same, if its TTL is within the hold |
| From before, asking again before it has heard | | etcd's `Mutex` puts its key if absent and otherwise reads it, so it would find the restored key and take it for a grant, in the hold. That transaction is refused with "lease not found" |

An etcd `Mutex` waiter whose one read is in flight across the whole restore would find nobody with a lower create revision, and decide by itself that it has won. [That read is refused](bugs/backup/restore-and-import-tokens.md).

## How far should an import jump?

It did not jump, so that watches could resume. But etcd goes on after a snapshot, if only by ending leases. With a snapshot at 466 and 30 more puts, clients resumed from 497 and silently missed the next 30 changes.

| Option | Outcome |
|---|---|
| Refuse a watch from a future revision | Works until the new cluster reaches 497. |
| Jump and compact, as a restore does | Every watcher and lock waiter fails, even in a clean move, and history is lost. |
| Jump, and keep history | The watcher gets the new events, but keeps 30 changes that no longer exist. |
| **The same, and fail whatever names a skipped revision** | Chosen. Exactly those clients that saw lost changes list again. It costs two numbers in the state. |

The step is 10¹², most of a year of etcd at 50,000 writes a second; etcd's customary 10⁹ is under six hours. A second import would take the same step, so the jump goes to the clock whenever the members share one: always for a lone member, and otherwise with `--epoch`. Requiring that flag would have broken every script for the first import, which does not need it.

The first try hung a wiped member: it fetched history 200,000 revisions at a time, so the empty stretch would have taken five million calls. A node now fills that stretch from its own state. Retention by count had to learn to leave it out too.

## The same command twice

Several members that imported again without `--epoch`, or restored again with an epoch from shell history, still handed out the same revisions and tokens. Only the first leader can tell the two clusters apart, so the lineage's first entry carries its clock, and every member skips ahead on applying it. That proved small, since history can already jump for a snapshot, and the state already has a stretch of skipped revisions. Nothing is served before that entry.

| Skip to | Outcome |
|---|---|
| A random revision | No reuse, but tokens could go backwards. |
| The leader's clock | One clock that is a day fast puts the revision beyond the next restore's epoch, which is then refused. |
| **Halfway from the revision to that clock** | Chosen. It gains 500,000 revisions for each second between two starts. After a plain import the clock would have to be 57 years fast to pass a true epoch. After an epoch, a clock over 12 hours on counts for less and less, so a wrong one puts the revision under 12 hours ahead. |

The price is in that last figure: after a start under a clock that is hours fast, a further restore within half as many hours is refused, or from an older backup goes on from a lower revision.

## What cannot be prevented

| Limit | Why |
|---|---|
| A write to etcd after its snapshot is lost, and a lock taken or released by it is not reported to its session | The file does not hold it. Ending all sessions would tell them, and is what an import exists to avoid. |
| Two restores with one epoch give the restored keys the same revisions | Folders made apart from the same file and flags must be equal. Nobody holds a lock by such a key, unless `--keep-lease-ids` was given. |
| Two clusters from one file and the same flags can share revisions if their first leaders' clocks are wrong, or if both start weeks after their epoch | Nothing else survives from one to the other. |
| A lease longer than the hold, granted after the backup, can overlap a new holder in work that is not fenced | Nothing in the backup knows of it. A hold for the longest possible TTL would last 285 years, and capping TTLs would refuse what etcd grants. |
| A survivor may lack the last writes | With a majority of disks gone they may be on none that is left. One that knows it has lost entries is refused. |
| Any holder of a peer certificate can attach a replica and read everything | That certificate is the credential. Listing replicas in the log would add no check that revocation and `--peer-cert-allowed-cn` do not give, and would make each replica's start a write. |

## A lost majority

At first the only recovery was the last backup. etcd's operators have `--force-new-cluster`, and a survivor's disk is hours newer than any backup. Rather than a second way to found a cluster, `backup --from-data-dir` turns a stopped folder into a backup, which then gets the protections above. It applies the whole log and not just what the node knew to be committed, since a follower learns of a commit after the client does.

The manual first said to restore the survivor with the highest revision. A deposed leader with 100 puts that never committed then beat a follower with 50 that had: 106 against 57. The order must be Raft's own, last term and then index, so format 2 of a backup records both.

## Reading bbolt

The reader is about 200 lines on `pread`, with every offset checked and a page budget that ends loops. A property test scrambles real snapshots and repairs their checksums, so that the damage reaches the parser; it found nothing. Snapshots from etcd 3.4.16, 3.5.37, 3.6.18 and 3.7.5 are committed with etcd's own answers for the same reads and watch. The one difference seen: 3.4 drops a deletion that falls exactly on the compaction point.

## At 2 GB

2,000,000 random keys of 1 KiB, written to etcd 3.7 ten to a transaction and never compacted: a 2.76 GB snapshot. Single runs of a release build, on 32 cores that others were loading heavily (load average 65 to 100), so these are upper bounds.

| Step | Wall | User + system CPU | Peak memory |
|---|---|---|---|
| `import` (writes 2.0 GiB of state and 2.1 GiB of history) | 46.7 s | 18.0 + 19.6 s | 2.5 GiB |
| `backup` over loopback (1.98 GiB) | 11.5 s | 3.6 + 7.5 s | 14 MiB |
| `backup verify` | 4.9 s | 2.2 + 2.6 s | 2.5 GiB |
| `restore` | 17.4 s | 4.5 + 8.0 s | 2.5 GiB |
| `etcdctl snapshot save` of the same data from etcd | 25.8 s | | |

On a quiet machine, with a snapshot made the same way and read from memory, the same build took 21.2 s to import, 2.0 s to verify and 4.9 s to restore. Import's profile had no hot spot: 33% inserting into the tree in random order, 21% the kernel zeroing new pages, 9% SHA-256. But its four jobs took turns on one thread, and waited for a sync after each MiB of history. Checking, parsing, inserting and writing history now run side by side, and import takes 10.0 s. The parser therefore sees a file before its checksum is known, which the property test above had already required it to bear. Sorting first and building the tree in bulk was not tried: each change needs its predecessor for history, in revision order. Restore was left as it was.

## Does a backup disturb the load?

```sh
tidewater drill backup --instances 40000 --cores-per-node 3 --warm-up 15 --duration 45
```

2 GB from the leader, under the full fleet, on 26 quiet cores. Single runs; all 15 checks passed in each. Each cell is p99 in milliseconds, in the other seconds and then in those of the backup.

| Saved with | To | Took | Put | Renewal | Event delivery |
|---|---|---|---|---|---|
| `tidewater backup` | The disk of all five nodes | 7.4 s | 7.5, 7.9 | 23, 25 | 124, 65 |
| `etcdctl snapshot save`, `--duration 30` | The same | 6.3 s | 22, **200** | 34, 112 | 66, 188 |
| The same | Memory | 4.9 s | 7.3, 8.5 | 25, 27 | 59, 62 |

The node's side costs it most of a core at low priority, and the fleet nothing. The second row is the client's doing: etcdctl leaves 2 GB in the page cache and syncs once, and the logs' syncs queue behind that. Sending more slowly would not shrink that flush, so the guide says to save elsewhere.

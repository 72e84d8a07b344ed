# Import and restore

## Every member builds its folder alone

As with etcd, the operator runs the command once on each member. So the result may depend on nothing local. The token-signing secret, the new lease ids and the cluster id are all derived from the file and the options, and members that were given different ones refuse each other instead of diverging.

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

Dropping all leases would fix both, and would delete data that merely has a TTL. So every lease gets a new id: old sessions hear that they are lost, and their keys last one more TTL.

## A lost majority

At first the only recovery was the last backup. etcd's operators have `--force-new-cluster`, and a survivor's disk is hours newer than any backup. Rather than a second way to found a cluster, `backup --from-data-dir` turns a stopped folder into a backup, which then gets the protections above. It applies the whole log and not just what the node knew to be committed, since a follower learns of a commit after the client does.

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

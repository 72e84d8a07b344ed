# The way back to etcd

> Area: backup. Status: current. Result: A read-only mode stops the lease clock, and the command sorts a backup and a watch into a bbolt file.

## The problem

Two trials, as a payments team and as Kubernetes operators, would not adopt a store that they could not leave. A prototype
wrote a bbolt file from the API, and showed what goes wrong:

- With the port open, it lost 4 acknowledged writes. Closing the port stops renewals too.
- Marked as compacted, it failed 17 of 20 waiters. Unmarked, it had no history and did not say so.
- The API gives no password hashes.

## Stopping writes

| Option | Outcome |
|---|---|
| The `NOSPACE` alarm | Deletions, revocations and expiry still make revisions |
| Withdraw every write permission | Renewals need it, expiry goes on, and the export would carry the withdrawal |
| A flag on each node | A restarted or cut-off node takes writes |
| In the state; the lease clock runs, and expiry is skipped | Not built. Waiters' turns would run out while their claims are refused, and dead leases would all end at once afterwards |
| **In the state; the lease clock stands still** | One `if`. A lease can only last longer, as in an outage. The cost is that login tokens do not age either, so `rotate-secret` stays allowed |

A switch names the count of switches that its command had seen. Otherwise an `off` that timed out could
[land after the next `on`](bugs/backup/read-only-mode.md) and the export. The export reads the same count at its start and its end.

Writers get the refusal that etcd's Go client repeats, so a write made during the move lands on etcd by itself. Its text,
"there is no connection available", cannot be changed. `FailedPrecondition` could have said why, but fails every
`Mutex.Lock` at once. Claims make no revision, but are refused too: the export deletes unclaimed keys (below).

A cluster that [follows a running etcd](live-move-from-etcd.md) uses the same mode.

## Writing the file

| Question | Options | Chosen |
|---|---|---|
| The bbolt writer | `jammdb` has a format of its own. `bbolt-rs` is still at bbolt 1.3.10, and is a whole engine where one pass is needed. Neither was run | 180 lines that append pages, checked by our reader and by bbolt's `Check` |
| The source | A new call that sorts on the node; or the backup stream and a watch with previous values | The second. The node needs no new code or memory, and the watch survives a failover. A sum of hashes checks that the history leads to the live keys |
| The order | etcd files by revision, and Tidewater by key. An index in memory, or runs on disk | Runs of 32 MiB. The disk needs twice the file's size |
| Leaves | One page, or eight | Eight. With one, values of 2 KiB would leave half of etcd's quota empty. 1 KiB values take 5% more than their records |
| A cluster that takes writes | A warning, or a flag | Refused. A backup of it can be exported, with a restore's jump and its end of sessions |

## What etcd's source and the tests showed

- **A jump makes no change, and etcd goes on from its last change.** The export files the deletion of the empty key there.
  `etcdutl`'s own empty put is never compacted, and its event has no revision.
- **An import creates leased keys again without deleting them.** etcd's index would keep the old creation revision, and give
  the next put a token that has ended. The export adds the deletion.
- **A Lock call's key names its token,** which etcd's Lock service does not know. A repeated call would wait behind its
  own old key. So one last revision deletes the keys of calls that cannot have won.
- **Importing an export would have been refused** if that cluster had itself been imported: the import assumed that etcd
  had made 10¹² more revisions, which is beyond the clock. With `--keep-sessions` it now assumes one for each lease.
- **"Invalid auth token" is not the move's doing.** A client that had only ever logged in to etcd lost a watch to it, in one
  run of three. Probably a simple token reached another member before that had applied the login. The tests give etcd JWTs.
- **A wrong guess: that etcd's start is short.** It took 35 s at 2 GB, so 8 s sessions cannot wait for it. But an etcd without
  a leader ends no lease. It can load while its peers are blocked, and Tidewater renews meanwhile. That is tested only at a small size.
- **Read-only mode does not fence etcd.** A holder that renews on Tidewater while etcd lets its lease end keeps believing. Only
  the operator's order of steps prevents that. Leases that a server has lengthened would need etcd's `RemainingTTL`.

## Figures

Keys had 1 KiB values and were written in scattered order. After a compaction, a quarter of them were written again, as history.
One node and the command shared three cores, on loopback without TLS. The machine was heavily overloaded, so only the ratios
mean much. Each cell has three runs, in seconds. `dd` wrote as many zeros to the same disk, and synced them.

| Snapshot | From a cluster | From its backup, without history | `dd` | `etcdutl snapshot restore`, once | etcd's start, once |
|---|---|---|---|---|---|
| 1.4 MiB | 0.06, 0.05, 0.05 | 0.05, 0.02, 0.04 | 0.01 | 0.1 | 0.5 |
| 108 MiB | 1.6, 0.9, 1.1 | 0.5, 0.5, 1.2 | 0.3, 0.1, 0.4 | 0.9 | 1.7 |
| 2.1 GiB | 17.6, 20.8, 16.3 | 9.3, 10.3, 11.0 | 4.4, 4.1, 2.5 | 8 | 35 |

etcd ran from memory. The command's peak was 122 MB at both larger sizes. The two small sizes were not timed again after the last
change below. Each change was run alternately with the build before it, at 2.1 GiB:

| Change | Before | After |
|---|---|---|
| Read eight replies ahead, since the window holds one and the node rested while the command worked | 27.1, 31.6, 27.2 | 23.4, 27.1, 25.6 |
| Take the history beside the backup. Receiving fell from 14 s to 12, which the disk's noise can hide | 18.8, 19.9, 22.4 | 17.6, 20.8, 16.3 |

**That is four to seven times the disk's own time, and CPU is the limit.** The command takes 15 s of it. Receiving takes
12 s, in which the node encodes, hashes and sends its backup in turn, at about 240 MB for each second of CPU. Writing takes
2 to 6 s. The checksum takes 3 s more, because the first page says where the others end. Next would be a pipeline in the node's
backup, and a dry run of the layout so that pages are hashed as they are written.

`go -C tests/go test ./move` runs against etcd 3.7.5. `MOVE_ETCD_DIR` names a folder with another `etcd` and `etcdutl`,
such as those of 3.5.37 and 3.6.18.

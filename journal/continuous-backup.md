# Continuous backup

> Area: backup. Status: current. Result: An uploader copies the log to an archive, from which any second can be restored.

## Problem

A backup was a plain local file. Losing every disk lost everything since somebody last took one, and a bad deletion could be undone only while history still held it.

## What to save between full backups

| Option | Outcome |
|---|---|
| Frequent full backups | Not built. 250 MiB each, at 260,000 keys of 1 KiB |
| A watch on all keys | Not built. It has no leases, users or limits, so the result has no hash to compare |
| The committed log, by a new read-only call | Chosen. Consensus and apply do not change, and each segment ends with the node's hash |

The price is `replay_exported`, some 30 lines that must do to a state what `Applier` does. The hash catches a difference at a restore, and the simulator compares the two four times a simulated second. The uploader itself was [simulated later](simulated-uploaders.md).

The log holds the secret that signs login tokens. The node strips it, and hashes the state without it. A position carries its term's nonce, since a cluster whose disks all went back can use a term and an index twice.

## Who uploads

| Option | Outcome |
|---|---|
| The leader | Not built. Every node would need the bucket's keys, and the upload would share the leader's memory |
| An election in the cluster | Not built. The backup role may take no lease, and a cluster that is full or just restored grants none |
| Whoever creates the next numbered segment first | Chosen. The bucket is also the fence. It costs an object each interval even when idle, and needs `If-None-Match` |

Segments are numbered apart from full backups, so the log goes on during a long one. Otherwise a standby would take that silence for death.

The age is a node's metric, which the uploader sets with each read. A metric of the uploader's own would vanish just when it matters.

## Bursts

The test was `drill blip --instances 5000 --data-keys 250000 --put-rate 3000`, which begins by writing 250 MiB as fast as it can. Three nodes, the drill and an encrypting uploader shared four cores of a busy machine. Each row is one run.

| The log is read | Result | Uploader's CPU in 90 s | Its peak memory |
|---|---|---|---|
| Each interval, of 10 s | The nodes trimmed the burst before any of it was read: a gap of 10 s | 2.2 s | 55 MiB |
| Each second, and stored early once 1 MiB waits | It fell behind at about 80 MiB/s: a gap of 2 s | 2.6 s | 87 MiB |

The second is kept, since the moment before a burst is one that people want back. Both runs took a new full backup and followed the rest of the blip without a gap. Verifying the second, 158 MiB of full backup and the log after it, took 3.5 s.

Holding the log for an uploader, as for a peer, should close that gap. It was not tried, because it lets a slow bucket use a node's disk.

## Cost

`object_store` and `age` grow the binary without link-time optimisation from 37.1 MB to 42.5 MB.

## An independent check

Someone who did not write it ran it on real processes, with SeaweedFS on loopback as the bucket. A second is *right* if the revision that `backup verify --at` prints fits the times at which a writer sent its puts and got their answers.

| Trial | Result |
|---|---|
| `--keep 15s --full-interval 3s`, encrypted, with three uploaders each on a folder and a bucket. In 150 s, 62 faults: uploaders killed or paused for 24 s, and nodes killed | All 3,257 verifications were right, most at the window's oldest edge. Archives under nested prefixes survived |
| The bucket paused for 55 s, then killed for 35 s | All 168 seconds were right |
| A rolling upgrade from 0.3.0, with the uploader's node rolled back once | All 53 seconds were right. Given older nodes as endpoints too, two of four single runs ended with `too old` |
| No key, a wrong, replaced or empty one, and a private key as `--encrypt-to` | Each was refused clearly |
| Two restores of three members, with users, a limit, leases and a lock | The password of that time worked. Old lease ids were dead, and the leased key expired. Tokens rose each time |
| A restore stopped while writing, or its bucket killed | SIGTERM and the dead bucket left no folder. After SIGKILL, `serve` refused the folder and a second restore worked |

The first two rows ran on a build from shortly before the feature was merged.

It found three bugs:

- **backup-1.** `object_store` gives a request 30 s, body included, which loopback had hidden. With the bucket paused for 5 s at a time, a restore of 427 MB failed at 30 s, and with `AWS_TIMEOUT=1h` it took 39 s. A build that limits only silence to 30 s took 38 s.
- **backup-2.** Having no key counts as a change of keys. Refusing that in `link_to` fixed it. Its test counted 19 passes in 20 runs whose output was mixed and not kept, then 40 in 40 with separate logs.
- **backup-3.** Pruning goes by names. With the newer of two full backups cut short, it deleted the sound one.

All are fixed in 0.4.0, each with a test. The third has [its own entry](bugs/backup/pruning-trusted-names.md).

Each figure below is one run, encrypted, on nine cores of an overloaded machine.

| Measure | Result |
|---|---|
| The backup's age under `drill steady`: three nodes, 10,000 instances, 3,000 puts a second, default interval | Median 2 s and worst 5 s in 105 samples, since 1 MiB of log is stored early. The three samples before them, 20 s after the uploader started, read 32 to 34 s: an earlier backup's time, not yet replaced |
| That uploader | 1.8 s of CPU in 146 s, and 77 MiB |
| A full backup of 2.07 GiB, in 2 million keys | 46 s |
| Verifying it, with almost no log | 7.9 s |
| Restoring it | 13.7 s and 2.5 GiB of memory. The node answered 0.8 s after its start |

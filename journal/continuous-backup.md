# Continuous backup

## Problem

A backup was a plain local file. Losing every disk lost everything since somebody last took one, and a bad deletion could be undone only while history still held it.

## What to save between full backups

| Option | Outcome |
|---|---|
| Frequent full backups | Not built. 250 MiB each, at 260,000 keys of 1 KiB |
| A watch on all keys | Not built. It has no leases, users or limits, so the result has no hash to compare |
| The committed log, by a new read-only call | Chosen. Consensus and apply do not change, and each segment ends with the node's hash |

The price is `replay_exported`, some 30 lines that must do to a state what `Applier` does. The hash catches a difference at a restore, and the simulator compares the two four times a simulated second. It runs the export and the replay, but not the uploader, which is asynchronous and is tested as a process.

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

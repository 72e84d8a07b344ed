# The promises, checked on the code of 0.6.0

> Area: testing. Status: current. Result: No lost write, wrong answer or early expiry in 2.6 million records under 332 rounds of faults. An edge learns of no new voters.

Someone who had written none of the product repeated [the last check](final-check-format-7.md), which came before `Attach`, edges, lengthened leases and one-commit hand-overs.
**Twelve runs were on `feb28ea9`, and four on the code of `3c35c2b6`, the last change.** The builds had no link-time optimisation.
Nodes and clients shared six cores of a busy machine, and the data folders were in memory, behind the shim that drops unsynced writes. So these runs judge answers, and say nothing of speed.

## What the existing checks lacked

The checkers in `tests/go/internal/check` were read and found sound, and all ran on every record. But no recorded run was found with any of these:

- A Rust instance beside a cut-off or wiped node, or an edge.
- Edges under the whole catalogue of faults.
- Lengthened leases among other load, or a lease's end compared with the manual's upper bound.
- A lock that changes hands with no rest.
- A library's lock that is held through an upgrade.
- A count that shows whether the instances used `Attach` at all.

[promises-check.patch](patches/promises-check.patch) adds them, as `tests/go/cmd/promises` and the Rust example `recorded`. It is no part of CI.

```sh
git apply journal/patches/promises-check.patch
cargo build --workspace --example recorded
go -C tests/go run ./cmd/promises -server "$TIDEWATER_BIN" -rust "$PWD/target/debug/examples/recorded" -seed 7 -doctor
```

## Each promise

Counts are of all 16 runs. A record is a call with its reply, or something that a library said: what a view shows, that it holds a lock, or how long its session lasts.

| Promise | How it was checked | How often | Broken |
|---|---|---|---|
| P1: writes survive | Each acknowledged write is at its revision, and every node shows the same keys at the end | 120,731 puts and deletes, beside swaps and fenced writes | Never |
| P2: one order | The history has no gap or repeat, and a term has one leader | Every revision | Never |
| P3: nothing uncommitted is shown | Each change has a cause, which is no refused call. Each read matches its revision | 331,438 reads | Never |
| P4: linearizable | No call acts before a revision that anyone had seen. A stale read is no older than it says | The same calls | Never |
| P5: watches | Each stream is exactly its keys' history, across moves and compactions | 5,852,636 events | Never |
| `Attach`: views | A view shows its range at its revision, and lacks nothing older than its age | 133,556 in Go, 158,382 in Rust | Never |
| `Attach`: joins | The instance's key had been committed when the join returned | 1,508 in Go, 1,466 in Rust | Never |
| P6: one holder | No library says that it holds outside its key's time as the oldest | 168,053 in Go, 114,068 in Rust | Never |
| P6: hand-overs | Each grant goes to the oldest key. From replies alone too: tokens rise, and no Lock call returns before the last holder's fenced write is sent | 193,088, of which 178,910 to a waiter | Never |
| P7: no early expiry | No lease is seen gone before the TTL in any answer, plus 150 ms | 327,146 renewals | Never |
| P7: lengthened leases | The same, for leases that were abandoned once lengthened. Half first got another renewal, on any node | 843, of which 631 across a change of leader. The closest ended 165 ms after its TTL | Never |
| P7: the libraries' deadlines | No session's key goes before the time that its library gives | 117,844 in Go, 102,816 in Rust. 2,211 and 1,595 were past the granted TTL | Never |
| P7: the upper bound | [Below](#how-late-leases-ended) | 16,850 abandoned leases | Not the outermost |
| P8: progress | All nodes recover after each round. In the catalogue's faults of a minority, every other node commits within 60 s | 332 rounds | [Once, on edges](#what-failed) |
| P9: old and empty disks | A restarted node answers nothing older than what was committed before it stopped | 78 wipes, beside copies, rollbacks and damage | Never |
| Edges give a member's promises | All of the above ran on one or two edges too, while they and their sources were struck | Every run | Only that once |
| A rolling upgrade from `25792395` | Eight holders keep their sessions and tokens until 20 s after format 7: three of etcd's client, three of the Go module, and two in Rust. 0.5.0's own `put`, `watch`, `lock` and `backup` run throughout | 4 planned upgrades, and 1 between faults | Never |

The nodes counted at least 13,794 streams of `Attach`, and none before an upgrade. A run with only Rust instances counted 72, and one with only Go's 390.
On a calm cluster of three, nine contenders took 1.14 log entries for each hand-over, against 2.92 on 0.5.0. So the one-commit path is the usual one. It was not counted under faults.

## The runs

Each had a fresh seed, one replica, and three voters unless it says five. The seed fixes the faults, and not the timing.

| Build | Faults | Seed | Records | Rounds |
|---|---|---|---|---|
| `feb28ea9` | Strain, then a failover; edges and their sources | 1515482558 | 144,381 | 13 |
| | A planned upgrade, then kills, pauses, cuts, wipes and strain | 1524123107 | 129,081 | 7 |
| | The same, with five voters | 3621953772 | 102,483 | 6 |
| | Kills, pauses, cuts and wipes, with no rest | 2726756393 | 171,380 | 29 |
| | The same | 646263950 | 199,323 | 32 |
| | The same, mostly pauses and cuts | 837588549 | 188,373 | 38 |
| | The same with 10 s of rest before each, and only etcd's client | 47937537 | 75,362 | 14 |
| | All 41 kinds, with five voters | 2493889060 | 329,189 | 44 |
| | An upgrade between faults | 2265677341 | 123,492 | 17 |
| | TLS, 16 contenders, power cuts and kills of every node, without Rust | 1440549427 | 109,011 | 22 |
| | Failovers, edges and strain, without the Go module | 3148317569 | 30,536 | 5 |
| | Drawn from all kinds, until a round failed | 2184093077 | 247,927 | 30 |
| `3c35c2b6` | Strain, wipes, piled faults and a lost majority | 3807013244 | 196,525 | 26 |
| | A planned upgrade with five voters, then faults | 3058572550 | 203,353 | 16 |
| | Kills, pauses, cuts, wipes and strain | 1962209668 | 157,413 | 22 |
| | A planned upgrade, then those faults | 393066168 | 158,000 | 11 |

## The checkers can fail

A real record was falsified in 16 ways, one at a time, on both builds. The intended checker caught each.

| Promise | The lie |
|---|---|
| P1 to P4 | A lost write; a revision given twice; a refused write that landed; a read that is 1 s stale |
| P5 and joins | A skipped event; a Rust view that lacks a key; a Go view that understates its age; a join that returns before its commit |
| P6 | A Rust leader that goes on; a grant before its turn; a grant beside the holder; a token that falls |
| P7 | A lengthened lease that ends 150 ms early; one that ends late; a session that is vouched for too long |
| P9 | A restarted node that answers from the past |

No fault was planted in the server, and the check of the upgrade's holders was not falsified. It does see a loss: in the run of all 41 kinds, which had 11 s without a write, it named the three holders of etcd's client.

## What failed

**Both edges served nothing for a pause of 64 s, beside a working majority.** Two of the three voters in their `--edge-of` had been replaced at new addresses, and the third was paused.
A replica learns of other members, but an edge dials only its list, and the manual's steps for replacing a member did not say to change that. They do now, and the limit is listed as edge-sources. The run's record had no wrong answer.

The first upgrade run also failed, by the check's own mistake: it had 0.5.0 verify a backup from an upgraded node, which [the manual](../docs/upgrading.md#a-rolling-upgrade) says may be refused. Its record had no wrong answer either.

### How late leases ended

Each abandoned lease was compared with [the manual's formula](../docs/guarantees.md#how-late-a-lease-can-expire): five quarters of its TTL and margin, 3 s for each leader, and any time in which nothing committed.

| The bound for | Leases past it, of 16,850 |
|---|---|
| The TTL that its holder was told, and the least margin | 265 |
| That TTL, and the largest margin | 1 |
| Three TTLs, and the largest margin | 0. The latest used 84% |

A client is told neither the margin nor that every lease has been lengthened, so only the last line can be enforced from outside. With 10 s of rest between faults, 6 of 1,558 passed the first line.
All six were last renewed on a replica that had just been cut off, or on an edge whose renewals had just taken 1.5 s, which fits a larger margin. The others were not traced one by one.
So after faults in quick succession, do not count on the bound for a healthy node, even if the last renewal was quick.

## Formats 1 to 6

| Kind | In `crates/tidewater/tests/processes/formats*`, which passed on `feb28ea9` |
|---|---|
| Folders | Formats 1 to 6: one node with its history, and three voters and a replica with their recorded answers |
| Backups | Formats 1 to 6: two files each, and those made from a voter's and a replica's folder |
| Archives | Formats 4 to 6 only, unencrypted, with one key |

Archives came with 0.4.0, so no release of formats 1 to 3 wrote one. But a later build can archive a cluster that is still in such a format. The patch's `check-old-archives.py` tries that.
It starts each of the six recorded clusters, and keeps an encrypted archive of leases, an expiry, locks and roles, from before the format moves until after. It restores both ends with `feb28ea9`.
With 0.5.0 as the writer and then `feb28ea9`, **all 24 restores had the cluster's keys, values, users and roles.** Each replayed the log on the first full backup.

## The scripts of earlier finds

All 196 cases were started on `feb28ea9`. They were not repeated on `3c35c2b6`.

| Cases | Outcome |
|---|---|
| 185 | Right |
| backup-9, 11 and 18, discovery-6 | Obsolete as written: a bucket now needs `--no-encryption`, and a page was renamed. Right with those changes |
| load-7 | Shows: 35 of 200 stock clients lose their sessions when their node's machine goes silent, and 42 on 0.5.0. It is the known issue 0.4/load-7 |
| upgrade-3, 5 and 6, gorust-2 | **Not checked.** They need builds of 0.1.0, 0.3.0 or 0.4.0, which were not made |
| apply-1 and 2 | **Not checked.** They need eight cores, and the check had six |

## Not checked here

- P8 under overload: bounded memory, hints, and no election or lost session from load alone. The runs had at most about a hundred clients.
- Logins, client certificates, and Rust under TLS.
- Java and Python under these faults, 0.5.0's Go module across the upgrade, and semaphores and partitions.
- Cuts between a client and its node, other than by pausing or killing the node.
- Restores and takeovers under a recorded load, real disks, and separate machines.

## Fresh seeds

The simulator ran 100,000 seeds from 1010210000 on `9c2a80dd`, for 800 simulated hours. **One failed:** seed 1010252913 [lost a revision's history](bugs/storage/a-snapshot-replaced-the-last-copy.md), but no key. It is not fixed, and is listed as seeds-4.
Write credit and admission changed after that commit. 15,000 more, from 1010400000, passed on the code of `3c35c2b6`.

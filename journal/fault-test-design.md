# How the black-box fault test judges a run

> Area: testing. Status: current. Result: One watch on every key is the record against which all calls are judged.

## The problem

Nine promises cover keys, watches, locks and leases, and the test may use only the public API. Faults leave hundreds of writes with unknown outcomes in each run.

## One log instead of one big model

A porcupine model of the whole store would have to carry revisions, ranges and leases, and each unknown write stays open for ever and doubles its search. I did not build that. Instead one watch on every key records what each revision did, and compaction is never allowed past it. Every value is unique, so the log settles every unknown write, and the other checks become comparisons that take about a second for 250,000 calls.

The log comes from the system under test, so it is checked too: no gaps, every acknowledged write once, nothing refused or unsent, and equal to a final read of every node. porcupine still runs per key on values alone, as a second opinion that ignores revisions.

## Proxies instead of network namespaces

Namespaces need privileges, and dropping packets one way kills TCP both ways, so they cannot make a true one-way partition. A proxy can, but must know who dialled without parsing a private protocol. It asks the kernel for the socket's inode and finds the process that holds it.

## Power cuts without privileges

SIGKILL keeps the page cache, so it cannot test fsync. A FUSE file system would see everything but needs the right to mount. A preloaded library sees libc's writes and fsyncs, journals them, and lets the test undo or tear what was unsynced. It also stalls, fills and fails the disk. It does nothing to etcd, which bypasses libc, and it does not undo renames. Slowing fsync by 80 ms before the cut puts writes in the window.

## Does it bite?

Against etcd 3.7.5, while Tidewater did not yet run, it found faults that etcd is known for:

| Test | What etcd did |
|---|---|
| `old-disk-votes` | Lost some 350 acknowledged revisions, and used them again |
| `pause` | Expired leases about 0.2 s before their TTL had passed, just after paused nodes woke |
| Known fault 7, and the fleet | Told lapsed candidates that they had won |
| Known fault 2 | Kept an abandoned 15 s lease through 6 elections |
| Known fault 3 | Did not expire 10,000 leases within 10 s of their TTL |
| Known fault 23 | Still refused writes a minute after the data was deleted |

Against Tidewater's planted bugs, with seed 1 and 40 s for each:

| Planted bug | Faults dealt | Reported as |
|---|---|---|
| `ack-before-fsync` | `blackout` | P1, P2, P4 and others |
| `unconfirmed-read` | `depose,isolate` | P4, P6 |
| `deposed-renewal` | `depose,isolate` | P7 |
| `early-expiry` | `kill,pause,move-leader` | P7 |
| `dropped-event` | `kill` | P2, P5 and others |
| `rolled-back-vote` | `old-disk-votes` | P1, P2, P4, P9 and others, in the first round |

## On separate machines

Five one-core servers and a two-core client, at 04ea741, with `--snapshot-count 1000`. Power cuts there drop what the kernel had not synced.

| Run | Faults | Calls | Result |
|---|---|---|---|
| 250 s | 7 power cuts of all five and 3 of one; disks capped at 100 IOPS; links with 5% loss, reordering and duplicates; a two-way and a one-way partition; a wipe; a pause | 204,850 | Passed. The longest time without an acknowledged write was 4.8 s. |
| 140 s, on the same data | 24 power cuts of all five, one node wiped in 9 of them; disks at 300 IOPS | 92,077 | Failed: the cluster stayed down after the 19th cut. See the checkpoint bug in [bugs/testing/early-fault-test.md](bugs/testing/early-fault-test.md). |

The fix was confirmed with simulated power cuts on one machine, not on separate ones: none could be had for a second try.

## At full size

Known faults 3, 4, 9 and 25 (at 10ef4bc) and 5, 10, 13 and 14 (at 3c611bf) passed with `-full`, once each, on the shared 32-core machine. The others have run only at the small size.

| Test | Size | Seen |
|---|---|---|
| 3 | 40,000 leases abandoned together | All gone 8.1 s after renewals stopped; put p99 10 ms |
| 4 | 60,000 renewed leases | None lost; put p99 18 ms |
| 5 | 40,000 leases renewed twice a second | Leader at 213, then 226 MiB |
| 13 | 5,001 watches from a million revisions back | All current in 3.3 s; put p99 13 ms |
| 14 | 1,000 unread streams, 2 GB written | 660, then 702 MiB |
| 25 | 40,000 clients logging in, 500 at a time | All in after 7.2 s |

## A second look at a change to the drill's checker

1c9a035 stops taking a withdrawn Campaign key for an expiry. I read the diff and did not run it. It is as strict for single holders and early expiry: the recipe is judged as before, a session's other leased keys still show an early expiry, and a winner whose key vanishes still counts as a rival until its lease could have ended. It is looser in one way. With the Campaign call it excuses every early deletion of an election key, without evidence that the call was cut off, so a key wrongly taken from a waiter, or from a winner that nobody succeeds, now passes. The fault test's P7 check covers the winner's case, and nothing here covers the waiter's.

## A second look at the simulator's corrections

I read the last table of [bugs/consensus/early-consensus.md](bugs/consensus/early-consensus.md), not the code. The first and third rows change what the simulated operator does and no check, though the first means that a replica whose flags name only removed members is no longer tried. The second loosens the check on expiry by 200 ms for each forward jump of a monotonic clock. That is the bound which `docs/guarantees.md` states, for a fault that was not dealt before, and runs without a jump are judged as before.

## The last check

At a05c1e7, with the five runs below sharing one busy machine:

| Run | Result |
|---|---|
| The 26 known faults, small size | All passed |
| The other 9 tests, including every kind of fault once | 8 passed. `TestAnotherMembersFolderDoesNoHarm` failed; see [bugs/testing/early-fault-test.md](bugs/testing/early-fault-test.md). |
| Seed 51, 4 minutes, 5 voters and 2 replicas | 38 rounds, 225,535 calls, passed |
| Seed 52, 4 minutes, blackouts, wipes and crash loops | 45 rounds, 182,915 calls, passed |
| Seed 53, 4 minutes, 3 voters and a replica, no compaction | 36 rounds, 148,458 calls, passed |

All 35 tests had passed at 88cd450 a few minutes earlier.

Promised but not checked from outside: that a diverged node stops (seen only under a planted bug), the retry hint on refusals, the bound on late expiry under a slow replica, the times to elect, and anything with TLS.

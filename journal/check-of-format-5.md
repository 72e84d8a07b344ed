# An independent check of format 5, the listen queue and suspended takeovers

> Area: testing. Status: current. Result: Found that a founder did not report its suspension.

Real processes of `e775dddb` ran on four cores of a machine with a load average above 100. Each case ran once, unless it gives two figures.
Not tested: authentication, TLS, continuous backups, and shrinking in place.

## [Format 5](format-5.md) held

Each case ran against `d0e4c37` and `b4e3e54a`, with three voters and four clients that put and lock. No acknowledged put was missing, the nodes agreed, and no two holds overlapped.

| Case | Result |
|---|---|
| Upgrade two voters and a replica, use a semaphore and partitions under a new leader, and go back. By SIGTERM, then by SIGKILL | Served |
| One old replica of 2, through changes of leader. One of 19, through a crash of each voter | It kept serving |
| The last old replica is paused for 8 s | The cluster moved, and the replica served again once upgraded |
| Restore old and new backups with either build | Served. The old build refuses a folder that the new one restored |
| A takeover by upgraded survivors | Served. Returning members of format 4 stopped |
| A takeover with a survivor of format 4 | It works if that one founds. Otherwise the command times out without the reason, and finishes once the node is upgraded |
| A takeover by `b4e3e54a`'s command | The cluster serves, but refuses the command, which times out |

## [A suspended takeover](bugs/backup/takeover-stops-the-wrong-cluster.md#the-wait-was-unsafe) held only once its command had ended

A proxy let the founder, a replica, see one voter of a serving cluster. The command saw none. After 20 s that voter was stopped for 3 s.

| The command | Result |
|---|---|
| Was killed first | The founder stayed closed, also after a crash of its own. A repeated command with a hold of 5 s led to a first grant after 6.9 and 7.0 s |
| Still ran, twice | **The founder opened and stopped that voter.** The second run also tried a put in each cluster, and both were acknowledged |

A running command tells a restarted founder to found again, and its own check sees no old node.

**Fixed.** The founder now reports its suspension, and a command that has already told it to found fails. `TestFounderThatHasNeverServed` fails without that.
The founder looks twice, before and after its restart. A silence that begins between the two is still taken for the old cluster's end.

## A takeover can undo a compaction

Seed 91,000,066 of the simulator's `takeover` gave up revisions 203 to 209. The only survivor had applied a compaction to 289, and removed one file of history. After a power cut it no longer knew that its last entry was committed. The conversion keeps no compaction from that tail, so the successor retained from 203, found the gap and gave it up.

The old cluster had committed the compaction, so nobody was owed that history. The check now takes the later compaction point of the two clusters, as the check of inheritance already did. The 300 seeds from 91,000,000 pass.

## A survivor exited instead of restarting

The lost site was paused, not killed, and a Lock call waited on the survivor. A stopping node offers that call's withdrawal to each voter in turn, twice, and a paused one takes 3 s. With two lost voters the stop took 12 s. With four it passed its deadline of 20 s, so the process exited, and the takeover waited until someone started it. `b4e3e54a` does the same.

**Fixed.** A node that stops for a takeover leaves its withdrawals only in its file, since the takeover ends every session. `TestTakeoverFromASilentSiteWhileALockCallWaits` fails without that. A stop by SIGTERM still makes those calls.

## Late writes

| Puts | Pause | Landed |
|---|---|---|
| 3,000 connections with one each, by HTTP/1 or gRPC | None, or 1.5 s | All. A first gRPC run, with a deadline of 2 s in place of 30 s and no pause, landed 2,439 |
| 3,900 in the listen queue, or 3,000 already accepted, by either | 4 s | 0 |
| 500 gRPC connections with 40 each | 4 s | 0 |
| 100 HTTP/1 connections with 200 pipelined on each, left open | 4 s | **19,759 and 19,754** of 20,000 |

Only a request that is read in a connection's first 0.2 s is dated by the listen queue, and a pipeline outlasts that.
After a pause with thousands of connections waiting, fresh puts were refused for 2.2 to 3.4 s, against 0.2 s with ten. The manual now states both.

## The manual

The README's commands from `tidewater dev` to the deregistration, the tutorial, and the commands of `docs/sharing.md` worked as written.

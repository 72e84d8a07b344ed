# A quiet watch could not resume (core-12, leases-1, K41)

> Area: serving. Status: current. Result: Compaction by count leaves time for a progress notice.

**Found by** the tests of the core and of leases, on real processes. K41 was read in the journal.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| core-12 | With a retention by count of under a second of writes, a quiet watch's place was compacted before its notice came | Both ran once a second | The leader compacts by count only what was already past half of the retention 5 s before |
| leases-1 | A replica without the voters' retention flags sent no notices, and its watches and lock waiters failed at its next restart | Each node went by its own flags and disk | Each node lists where half of its retention begins in the roster. A node warns by the latest of its own, the leader's and most voters' |

**Cost.** Up to 5 s more of history, and some 20 bytes for each node in the roster. An older leader or relay drops
them, and a node then goes by its own flags, as before.

**Tests.** `compaction_by_count_waits_until_quiet_watches_can_have_been_told`, `a_replica_warns_quiet_watches_by_the_voters_retention`.

## The notice that nobody asked for (K41)

It stays, because two promises meet. One is that a quiet Go or Java watch gets a notice, so that it can resume however
long it has waited. The other is that a program sees what it would on etcd.

Go's client resumes from the last revision that it was told of, and hands the program every response that moves that
place ([watch-positions.md](../../watch-positions.md)). So after more than the retention, a client that was told nothing asks for a
compacted revision, on a node that may never have seen its watch. That node must answer "compacted" unless it knows that nothing in the
range has changed since, and deletions before the compaction point are just what compaction forgets. To know it for every range
is to keep history for ever. So either the program gets an empty response, or it later gets a "compacted", which has no
events either, and its lock waiters fail. A program that cannot take one can run with `--auto-compaction-retention=0`, as
on etcd by default. It then gets a notice only when half of the disk's budget has been written.

### An attempt that failed (`0.4/M26`)

A build sent the notice only to watches that ask for it. `tests/known-bugs/notice_that_nobody_asked_for.py` then passed, and `TestQuietWatchAndWaiterOutliveRetentionAndTheirNode` failed: at its node's restart
the quiet watch got "required revision has been compacted". That is worse than the bug, so it was undone.

The way that was left is [now built](../../quiet-spans.md). Each node would log, for every quiet range that it watches, how far that range has been quiet, and every node would keep those records in its checkpoints. That needs a new format, and a
bound on the records.

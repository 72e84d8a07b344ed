# An independent check of claims, late writes, private leases and load reports

> Area: testing. Status: current. Result: Checks six commits on real processes.

It covered `121e22db`, `a0b5e512`, `e4bcf258`, `75b5a480`, `d86fad6f` and `f07e48b8`, on real processes. They were release builds without LTO, on four cores of a machine at a load of 130 to 270.

## What broke

**A rolling upgrade from `b4e3e54a` stopped the cluster.** [Format 5](format-5.md) mends that.

**A long listen queue let late writes through.** A node without its freeze guard was paused for over 4 s, while 3,000 connections each sent a put, 2,500 of them from the listen queue.
A later put went through the leader. The resumed node refused writes for 0.2 s, but took longer than that to reach the queued connections.
On one busy core, 2,500 to 2,514 old puts overwrote the new one, in each of three runs.

Now a plain connection's first requests are dated by when the listener began on the queue that held it. None got through in three runs.
The other option was to refuse all writes for as long as connections keep coming, which would also refuse the fresh ones of a restart storm. It was not built.
A listener that wakes over 0.2 s after a shard can still let old requests through.

**K24 is still a bug,** and has its row again, with a script. Two of six crashes left a key at the head of a lock that changed hands every few milliseconds.
A slower lock and an election beside it were not blocked.

## What held

The load was 15 clients contending for two locks and an election, six writers, six sessions, changes of password with logins, and a tenant who tried to use another's leases.
Three voters and a replica were paused, killed and made to hand over the lead at each step. One voter also went back to the older build.

| Case | Result |
|---|---|
| Two rolling upgrades from `d0e4c37`, one from `b4e3e54a` after the fix, and one run on this build alone | 36,000 puts. No two holders, withdrawn holder, falling token, lost session, lost write or refused write that was applied. No old password worked. All hashes agreed |
| Late writes in those runs | Two, both through a paused node that still ran `b4e3e54a` |
| A stranger renews, revokes, puts or locks with a lease that has no keys | Denied every time after the move of format, and allowed before it |
| Folders of `b4e3e54a`, killed with waiters in line and leases shared among tenants | The same revision, hash, keys and rights |
| A put is held for over 7 s by a cut link, a paused origin or paused voters, from a follower or a replica | It never landed |
| All three replicas run for 0.2 s in every 1.3 s and are cut from their sources in turn. Holders of 3 s connect for each renewal | None lost its lease, also with a voter and a replica of `d0e4c37` |
| Two replicas run so, and the third is cut from a follower every 4 s | Abandoned leases of 8 s lasted 8.2 to 13.7 s, and up to 14.1 s when mixed. The bound is 13.3 s apart from the time for which most nodes are silent, which is about 0.2 s at each move. The excess was not traced further |

## What a claim costs

Six clients on three nodes took one name in turn. A hand-over is the time from sending the release to receiving the next grant. The builds alternated five times,
and each figure is the median of the runs' medians, with their range, in ms.

| Call | Tenure | `b4e3e54a` | With claims |
|---|---|---|---|
| Lock | None | 11.1 (8.4 to 15.2) | 10.8 (9.3 to 12.0) |
| Lock | 20 ms | 10.4 (9.3 to 12.2) | 9.6 (8.8 to 11.6) |
| Lock | 120 ms | 11.1 (9.4 to 14.9) | 16.4 (13.3 to 16.7) |
| Campaign | 120 ms | 12.9 (7.6 to 15.4) | 15.4 (13.3 to 16.0) |

The early claim hides the commit for short tenures. After a longer one, and for a Campaign, a hand-over took 20 to 50% longer. The ranges overlap, and no quiet machine was tried.

## The tests that those commits changed

| Test | Verdict |
|---|---|
| `encodings.rs` | Weaker: the edit hid the first bug above. The old line is back |
| `owners_test.go` | Sound. A down node's waiter now goes at its turn, and the test checks that the line empties |
| `access.rs`, `random_log.rs`, the stories of batches and of the lease clock | Every old case and limit is kept. The stalled link now stalls both ways |
| The three scripts that were removed | Each has a test in its place. That for late writes uses a put and two connections, so it missed the second bug |

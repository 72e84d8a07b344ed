# The simulator

> Area: testing. Status: current. Result: The simulator drives the shipping state machines by hand, on one thread.

## The design

The choice was between swapping the async runtime under the whole server, and driving the parts that decide anything by hand. I drove them by hand and did not build the other. A seed of about 17 simulated seconds costs 42 ms of CPU. The price is that the glue between threads is written twice, and the front end is not run at all.

Linearizability needs no search here. Every answer names a revision, so each is checked on the spot against one true history.

## What I got wrong

The first 1,000 seeds all passed, and so did the planted bugs, by seeds 0 to 11. I took that to mean that the checks were sharp. Two measurements said otherwise.

- Removing recovery rules one at a time: 1,000 seeds needed only five of twelve (`old-disks.md`). I added faults aimed at elections.
- Counting how many seeds catch each planted bug, after an unrelated change made one go uncaught in 1,000. Sessions picked a new node for every renewal, so none ever depended on a deposed leader.

| Planted bug | Seeds of 1,000 that fail, with sessions that stay put | And with leaders deposed on purpose (`1941d96`) |
|---|---|---|
| `ack-before-fsync` | 962 | 952 |
| `dropped-event` | 981 | 978 |
| `early-expiry` | 755 | 739 |
| `rolled-back-vote` | 47 | 26 |
| `unconfirmed-read` | 5 | 63 |
| `deposed-renewal` | 2 | 4; 5 after a later change |

The last is still thin, so its test searches up to 3,000 seeds. The worst real bug, a lost entry, showed about once in 30,000 seeds. Nearly everything found lies where a change of membership meets a lost disk; `bugs/consensus/early-consensus.md` has the list.

## The long run

Seeds 0 to 99,999 at `376b6f8`: 478 simulated hours, in 10 min 41 s on 8 threads of a shared machine. **99,998 passed. No seed broke a promise of safety. Two failed to make progress.** Earlier long runs were stopped at their first few failures, each of which was fixed.

Both have one cause. When it judges a change of membership, the leader counted as up any voter that it had lately heard, even one that has lost its disk or has not yet caught up.

- Seed 40865: four voters, one just emptied. An addition and a removal, asked for earlier, left two empty nodes among four. They wait for three sound witnesses for ever.
- Seed 58127: a second voter restarted before it had caught up, with the addition of a third logged behind it.

The nodes waited rather than guess, so nothing was lost, but the cluster stayed down. Followers now say in their load reports whether they are still recovering, and the leader does not count those (`3b30d54`). With that, **seeds 0 to 99,999 all passed**. The extra reports change what each seed does, so the scenario test is the evidence that this cause is gone. The table is from the run at `376b6f8`.

| What happened, in the seeds that passed | Seeds | Times |
|---|---|---|
| client: fenced write accepted | 77,137 | 498,407 |
| client: fenced write turned away | 358 | 366 |
| client: old revision not yet fetched | 13,328 | 32,590 |
| client: outcome unknown | 23,766 | 379,848 |
| client: read answered | 99,938 | 14,941,085 |
| client: session lost | 1,186 | 1,454 |
| client: write answered | 99,998 | 28,469,290 |
| client: write refused | 12,826 | 448,754 |
| consensus: AppendDropped | 1,771 | 9,612 |
| consensus: BatchAbandoned | 24,068 | 522,094 |
| consensus: BatchDropped | 78,618 | 1,286,525 |
| consensus: BatchesRetagged | 76,092 | 528,512 |
| consensus: ChangeRefused | 2,198 | 2,800 |
| consensus: DiskStalled | 7,149 | 8,694 |
| consensus: Elected | 99,998 | 440,590 |
| consensus: EntriesReplaced | 23,494 | 32,314 |
| consensus: Fenced | 32,837 | 161,704 |
| consensus: FetchedFromDisk | 95,032 | 12,663,192 |
| consensus: FollowerWentBackwards | 22,103 | 53,306 |
| consensus: HandoverStarted | 24,062 | 65,406 |
| consensus: LeaseClockHeld | 89,007 | 7,491,097 |
| consensus: MajorityLost | 42,054 | 60,745 |
| consensus: MembersChanged | 99,998 | 725,429 |
| consensus: Passed(Everyone) | 87,067 | 557,145 |
| consensus: Passed(Fence) | 9,958 | 11,856 |
| consensus: Passed(Founding) | 99,998 | 391,491 |
| consensus: Passed(Leader) | 41,131 | 97,960 |
| consensus: Passed(Patience) | 18,895 | 35,932 |
| consensus: RollbackProved | 6,668 | 8,795 |
| consensus: SnapshotInstalled | 51,777 | 122,795 |
| consensus: SourceChanged | 48,698 | 526,490 |
| consensus: VoteWithheld | 15,975 | 42,288 |
| log: entries committed | 99,998 | 30,043,212 |
| log: leases expired | 99,878 | 918,071 |
| node: checkpoint written | 97,614 | 1,490,138 |
| node: could not start on a full disk | 646 | 4,879 |
| node: disk full in Chores | 7,994 | 146,079 |
| node: disk full in History | 7,376 | 18,751 |
| node: disk full in Log | 13,320 | 275,793 |
| node: history fetched from a peer | 52,173 | 325,307 |
| node: log trimmed | 96,923 | 2,932,715 |
| node: power failed inside Checkpoint | 5,747 | 7,139 |
| node: power failed inside Chores | 7,384 | 9,574 |
| node: power failed inside History | 5,356 | 6,678 |
| node: power failed inside Log | 6,783 | 8,672 |
| node: power failed inside Start | 11,639 | 17,906 |
| node: stopped after a failed sync | 26,746 | 115,554 |
| node: stopped once removed | 5,804 | 5,804 |
| run: a fault aimed at an election or a change | 32,204 | 257,659 |
| run: a member left out while progress is demanded | 49,870 | 82,772 |
| run: load without faults | 2,055 | 2,055 |
| watch: compacted | 74,086 | 326,183 |
| watch: events | 99,937 | 45,809,041 |
| watch: read from disk | 85,666 | 389,006 |
| watch: resumed | 99,997 | 2,148,874 |
| watch: waited for missing history | 4,916 | 22,759 |

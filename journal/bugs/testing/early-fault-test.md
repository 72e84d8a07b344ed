# Bugs found by the black-box fault test

> Area: testing. Status: current. Result: A table of early bugs, with their tests.

| Found by | What went wrong | Regression test |
|---|---|---|
| `clock-steps`, first run | History's age came from the wall clock. A leader whose clock jumped hours ahead compacted away, on every node, revisions written seconds before, and watches got "compacted". Age now counts monotonic time only. | The `clock-steps` round of `TestPromisesHoldUnderEveryFault` |
| A folder left from an earlier cluster with the same flags | The cluster id came from the flags, so the stranger was accepted. It had the later term and longer log, declared itself caught up, and served linearizable reads from the other cluster's data (revision 3000 where the cluster was at 160). Wiped afterwards, it aborted inside raft-rs. It is now recognised, and stops with a message. | `TestAnotherClustersFolderDoesNoHarm` |
| 3,000 writers of 64 KiB on disks with a 200 ms fsync | Small writes on other connections queued behind the flood and timed out at 4 s. The write queue is now fair between connections. | `TestOverloadBringsOnlyDelayAndRefusals` |
| Real power cuts on five machines, all at once every 5 s | Nodes rejected their own checkpoint as not matching its hash, seven times in all. When three did so at one restart, the cluster stayed down although two nodes were intact. A key that was deleted, made again and, after a restart, deleted again left no tombstone in the next delta. The simulator found and 75ffb76 fixed the same bug within the same minutes. | `TestCheckpointsSurviveRepeatedBlackouts`, which fails on 04ea741 in its second round |
| A copy of another member's folder, at a05c1e7, in one run of five | The node took the other member's id although its `--name` and URLs differed, and peers accepted its connections. After a change of leader it took part and served, while the real member stayed cut off. No wrong answer was seen, but two processes could vote under one id. The folder now records its member's name, and a node refuses one whose name and peer URLs are another member's. | `TestAnotherMembersFolderDoesNoHarm`, which fails only when the copy wins the race to connect |

## Mistakes of the test itself

- Half an hour of local runs missed the checkpoint bug, for two reasons. The store held little besides the churning keys, so deltas hardly ever formed chains; runs now start with unchanging ballast. And repair from peers would have hidden it from clients; an unprovoked repair now fails the run.
- The disk-growth test ran its phases in 2 s each, but compacted history stays for 15 s. Each phase now outlasts that, and writes twice as much.
- When the overload test first failed, I took the late replies for permitted delay and judged commits by the log alone. That was too lenient: the delay was hitting innocent connections. The test now demands both.
- The peers' proxies run in the test's own process. On two cores, 3,000 writers starved them, and they held heartbeats for 1 to 2 s, so a test of "load alone" had a link fault in it. The overload test passed 4 of 9 runs with the proxies and 7 of 7 without. Tests that require no election or no lost session now let peers dial each other directly; no limit changed.
- The overload test measured event stalls on the log's watch, which gives up its stream after 0.5 s of silence and catches up again elsewhere. On two cores it kept doing so, and showed 3.8 s without events while 151 writes were acknowledged. The same 3 s limit now applies to a watch that stays on one node, on the bystanders' keys. On two cores the test has little margin: a bystander's write has taken 3.95 s of its 4.
- Once, on a crowded machine, `TestSessionsSurviveFailoversAndRollingRestarts` lost 7 of 50 sessions. Commits had nearly stopped 7 s before the leader was killed, and another cluster in the same test process stalled at the same time. The proxies or the shared disk would explain both, but I proved neither. The next three runs passed. Slow disks later reproduced such a loss, through needless elections: with syncs of 600 ms on every voter, all 50 clients gave up, and none did after the fix (`bugs/consensus/early-consensus.md`). In no run did the store expire a lease that was being renewed. That is the likely cause, but not proved for that run. With syncs of 1.6 s or more, a renewal can still take longer than the Go client waits.
- etcd's Go client 3.7.5 panics ("send on closed channel") if a requested progress notice arrives on a stream where a watch is being cancelled. The load now keeps the two on separate streams.
- Raw streams did not ask for `prev_kv` although their record said so. The checker reported it at once.

## The check at `df28939`

Checks were added for what had changed since `1ae0ada`: lists in every shape, watches on nested prefixes, range deletions, refusals, TLS, slow disks, risky changes of membership, a node that starts alone, late expiry and backups. `risky-change` and the slow-disk test fail on `1ae0ada`, as they should. The flood of handshakes does not, so it has not been shown to guard the admission of handshakes.

Each row ran once. No record broke a promise.

| What ran | Result |
|---|---|
| The 17 tests of CI, started on two cores | Passed |
| The 26 known faults, at the small size | Passed |
| Every fault once, seed 174505 | Passed |
| 8 minutes of all 30 faults; 5 voters, 2 replicas, 400 instances; seed 174501 | Passed: 77 rounds, 1,306,062 calls |
| The same with TLS, 3 replicas and 300 instances; seed 174502 | Passed: 70 rounds, 1,230,233 calls |
| The same with 3 voters, 1 replica, 200 instances and no compaction; seed 174503 | Passed: 77 rounds, 756,950 calls |
| 8 minutes of changes of membership, blackouts and restarts; 3 replicas, 400 instances; seed 174504 | Passed: 94 rounds, 1,482,085 calls |
| 150 s of faults on a cluster of `1ae0ada`, whose nodes come back as the new build after 40 s; seed 174506 | Passed |
| At full size: the storm, timely events, handshakes, refusals, the deletion of 1,000,000 keys, and known faults 3, 4, 5, 13, 14, 25 and 26 | Passed |
| At full size: overload | **Failed** |

The other tests were not run at full size. Each of the six planted bugs still fails its run.

- **Overload at full size** has 15,000 writers of 64 KiB on disks with a 200 ms sync. A bystander's watch got no event for 1.23 s, against a limit of 1 s. `1ae0ada` fails the same line, with 1.44 s. The events came with their writes' replies; it was the bystanders' writes that took up to 1.6 s. There was no election and no lost session. The limit stands. It took three fixes, each followed by one run:
  - The log ran out of spare segments, and its writer made its own while every commit waited. A spare is now handed over unfinished. Still 1.25 s.
  - With 26 shards, three windows of large writes queued at the node, ahead of the bystanders'. Small batches now pass them, and the bystanders' median fell from 787 to 386 ms. Still 1.26 s, but only once, as the flood began.
  - A quarter of the small writes had shared a round with a large one, and the first spare was late too. With both mended, the test passed.
- **200 unread streams on one connection** silenced the watches that the same connection did read, with no error, here (at `df7a6c5`) and on `1ae0ada`. They fill the connection's 4 MiB. The architecture page now says so, and the test has four unread streams.
- **A failover on very slow disks can take two elections.** With syncs of 1.6 to 2 s at `af538fd`, two of three did. The first commit came after 12 to 25 s, and in a fourth run after 40 s.

## Changes to other tests since `1ae0ada`

| Change | As strict? |
|---|---|
| `a_removed_leader_stays_until_the_others_know` waits 5 ms, not 2 | Yes. Its unchanged assertions fail if the cut comes too early or too late. |
| `witnesses_also_meet_the_majority_that_committed_the_last_change` delays two replies | Yes. It still requires that the change commits. It also shows that a reply sent before a change was asked for can count as an answer. |
| `only_peers_get_in` | Stricter. It still requires the complaint, and no longer passes by a race. The node that must stay out now has no peer's certificate at all. |
| The lane's first round is `a, x`, not `x, a` | Yes. The bystander still leaves in that round. |
| The checkpoint's crash test runs until a write finishes | Yes for safety. It allows 100 steps, where it allowed 13. |
| The simulator; the clients' checks; the drill's check of withdrawn candidates | The same or stricter. Code moved, and cases were added. |
| The drill excuses an election for each leader that it stops | Yes. Only `rolling-restart` has any. |
| `overload` | Stricter. The flood and its targets are unchanged, and a surge follows. |
| `raw` moves its lone client from node to node | The same checks. Its figures cannot be compared with earlier ones. |
| `catch-up`'s clients have threads of their own, at low priority | The same checks and targets, but an easier measure of put p99. The gain from 165 ms to 11 was the drill's, not the store's. |
| `catch-up` compacts once nine in ten watches exist, not after 250 ms | More load, and fewer watches that start too late. Neither form requires that compaction meets a catch-up under way. |
| The drill's own calls avoid a node that says it is not serving | Easier on put latency while a node is unhealthy. The checks are the same. |
| The drill's certificates are P-256, not P-384 | Easier, and what the code's comment always said. Gains in `blip-secure` since `1ae0ada` are partly the cheaper curve. |

## The check at `82957f0`

The three fixes for overload changed the log's spare segments and the order of writes, so a tester who wrote none of the code repeated the check. Each row ran once, beside the others on a busy machine. No record broke a promise.

| What ran | Result |
|---|---|
| 5 minutes of all 30 faults; 5 voters, 2 replicas, 400 instances; seed 183801 | Passed: 46 rounds, 739,556 calls |
| 4 minutes of crashes, power cuts, blackouts, and stalled and slow disks; 5 voters, 200 instances; seed 183802 | Passed: 35 rounds, 380,941 calls |
| The 26 known faults, at the small size; seed 183803 | Passed |
| At full size: overload; seed 183804 | Passed: 432,695 calls. The bystanders' put p99 was 1.26 s. |
| 8 blackouts during a flood of 64 KiB and small writes, with syncs of 100 to 300 ms; 3 voters, 1 replica; seed 183805 | Passed: 97,939 calls |

The last row was a one-off test, and is not in the repository. The usual load writes at most 16 KiB at a time, so it may seldom reach the changed code. In this test, the node whose files were listed had a newest segment of only 2 or 3 MiB, out of 16, at every cut.

Faults under TLS, the upgrade from `1ae0ada`, the planted bugs and the other tests at full size were not repeated.

## The check of the lease clock and of full links

It covers what changed after `ae8748e`, by a tester who wrote none of that code. Each row ran once, on a busy machine. No record showed a wrong answer or an early expiry. Three faults turned up.

**One slow node held expiry far past the bound.** At `061fb3c` a node's lag included four times the queue that its pings showed. But followers ping mostly the leader, and replicas their source, so one slow link made most nodes lag. Slow disks also stopped the clock for good. The queue no longer counts, and a lag now slows the clock at most. The table has the seconds for which an abandoned 8 s lease stayed. The bound for a few slow nodes is 13.2.

| Trouble | `ae8748e` | `061fb3c` | `651b4e4` |
|---|---|---|---|
| The leader's links take 75 ms each way | 8.9 | 34.8 | 8.8 |
| The same with 270 ms | 15.4 | over 45 | 15.3 |
| 75 ms at the source of both replicas, with three voters | 8.3 | 32.9 | 8.2 |
| 270 ms at one follower | | 13.1 | 13.2 |
| The source of four replicas is paused again and again | | 13.1 | 13.1 |
| Two of five voters are paused again and again | | 13.2 | 13.1 |
| Two of five voters send but do not hear | | 11.3 | 11.0 |
| All four replicas are killed | | 10.2 | 10.3 |
| 1,500 writers of 64 KiB, with syncs of 0.2 s | | 9.6 | 8.7 |
| Every sync takes 0.3 s | 13.6 | 20.9 | 13.6 |
| Every sync takes 0.7 s | 15.5 | 40.0 | 17.6 |
| Every sync takes 1.2 s | 31.3 | over 45 | 46.9 |

The last row is the stated price of a quarter speed. A leader with 270 ms links exceeds 13.2 s in the release too. The first guess, that commits stalled for 0.5 s, was wrong: entries commit steadily, and `tidewater_expiry_lag_seconds` rises by just the budget. The 13.2 s assumes the least slack. Here a renewal takes 0.54 s, so the slack is 1.1 s, and the budget regains a quarter of that too, which makes 14.4 s. Polled on the leader without a round trip, the lease went after 11.4, 13.5 and 14.4 s. The table's figure also includes the poll, at 0.54 s a call. The stated bound now names the slack. `TestOneSlowLinkDelaysExpiryOnlySoLong` fails on `061fb3c`.

**A client with a password lost its session when it moved to a full link,** also on `ae8748e`. etcd's Go client logs in before every stream, and the login waited behind 291 new clients, so the renewal was never sent. Logins now skip the line. `TestFullLinkRenewsASessionThatMustLogIn` fails on `061fb3c`.

**A wiped member could not rejoin once all the others in its flags had been replaced.** It asked only those addresses, and exited after 20 s. It now also asks the members that dial it. A member that was added later needs a cluster token other than the default for that, as the test's clusters have.

| What ran | Result |
|---|---|
| At `4cfca73`: 200 s of all faults; 2 replicas; seed 195501 | Passed: 34 rounds, 488,849 calls |
| The same with 3 replicas, each start being this build or the release at random; seed 195502 | Passed: 32 rounds, 506,686 calls |
| Changes of membership, wipes and blackouts; 3 voters, 4 replicas, no compaction; seed 195503 | **Failed**: the wiped member above |
| At `c341a21`: 150 s of all faults with TLS; 3 replicas; seed 201201 | Passed: 23 rounds, 308,385 calls |
| Ten kinds of fault with mixed builds; 2 replicas; seed 201202 | Passed: 21 rounds, 244,452 calls |
| The tests of full links and late expiry, on two cores | Passed. Events were held for up to 3.3 s |
| Known faults 1–8, 10–12, 16–21 and 25, and eight tests of load and mistakes, on four cores | Passed |
| At `f011a8b`: seed 195503 again, which wiped the same member after the same removals | Passed: 40 rounds, 369,936 calls |
| 180 s of replacements and wipes; 3 voters, 1 replica; seed 201601 | Passed: 27 rounds, 150,900 calls |
| 180 s of all faults; 2 replicas; seed 201602 | Passed: 28 rounds, 347,456 calls |
| The tests of full links, late expiry, folders, backups and a node that starts alone; known faults 20 and 22 | Passed |

Nothing ran at full size, and the planted bugs were not repeated. With mixed builds only safety and eventual expiry were checked, not the bound.

### Mistakes in the new tests

- The full-link test reported watches that "went quiet". It waited for 400 of them in turn while writes went on, and ran out of time; each had received an event within the last second. Writes now end first.
- It also saw no long hold, because connections with few watches are hurried. Each now has nine.
- The test of most nodes in trouble first delayed their links, which stopped counting as lag. It now starves them, and fails on the release, as it should.

### Changes to other tests since `ae8748e`

| Change | As strict? |
|---|---|
| The drill excuses one withdrawal for each Campaign call that was cut off | Stricter. Any lost connection used to excuse all of an instance's withdrawals. |
| `consensus::lease_clock` | The release's stories keep their assertions. Three new ones were rewritten when the rules changed, each to match `docs/guarantees.md`. |
| The simulator's overloaded nodes, and its check of late expiry | Added. The figures that nodes report are made up, so the apply thread's own timing is not simulated. |
| The turnstile's tests of sending away and of waivers are gone | Matched by a stated change. Only clients that check health are sent away, and a moved client's other calls take a turn. The gates' tests and the full-link test check both. |
| `status_finds_every_member_and_fails_if_one_is_down` waits for success, not for three lines | Yes. It still requires three. |
| `TestTroubledNodesDelayExpiryOnlySoLong` looks every 20 ms, not between pauses | Yes. The faults and the limit are the same. On two cores that limit is 3 s over the bound, as before. |
| The node's cluster tests let a queued write wait as long as the test does, not 4 s | **Looser**, with no change of promise. None of them asserted that refusal, but a write that waited over 4 s used to fail them. |
| The lane's tests, the drill's scenarios, `etcdctl`'s tests | Code moved, and cases were added. |

## The check at `9390ac3`

By a tester who wrote none of the code. No record showed a wrong answer or an early expiry. Three tests failed: two were at fault themselves, and one met P8's stated limit.

| What ran | Result |
|---|---|
| The whole suite at the small size, with the 26 known faults: 49 tests; seed 50103 | Passed |
| 4 minutes of all faults; 2 replicas, 400 instances; seed 50111 | Passed: 37 rounds, 659,549 calls |
| 3 minutes with TLS; 3 replicas, 300 instances; seed 50112 | Passed: 26 rounds, 582,605 calls |
| 3 minutes of changes of membership, wipes, blackouts and restarts; 3 voters, 2 replicas, no compaction; seed 50113 | Passed: 35 rounds, 319,149 calls |
| 3 minutes of all faults, each start being this build or `ae8748e` at random; 3 replicas; seed 50114 | Passed: 29 rounds, 557,106 calls |
| At full size: the storm; seed 50102 | Passed |
| At full size: overload; seed 50101 | **Failed**. Passed with the test mended |
| At full size: handshakes; seed 50141 | **Failed**. Passed with the test mended |
| At full size: known faults 1–5, 9–14, 16, 18–21, 25 and 26, the storm, timely events, refusals, the vast deletion, slow disks, failovers, full links and late expiry; seeds 50141 and 50142 | Passed |
| A mass expiry on crowded cores; seed 50131 | **Failed** in one of four forms |
| The six planted bugs; seeds 50121 to 50126 | Each failed its run |
| The comparison with etcd, etcdctl and the Go client | Passed |

The other tests did not run at full size. Of these runs, only the first two at full size came before the change to overload's buffers.

**Overload timed its own page faults.** Its watch was silent for 2.11 s against a limit of 1 s, and for 1.95 s on `ae8748e`. gRPC takes 1 MiB for each 64 KiB write, so the test's heap grew to 32 GB, on a machine that needs 3 s to touch a new gigabyte. Two more runs had a second process as a witness. The first, on memory that had been touched before, passed. In the second, on untouched memory, the test's watch was silent for 3.85 s and its client gave up a session whose lease was still alive, while the witness's watch on the same node never waited over 0.43 s. The buffers now have a tier of 128 KiB, and the heap peaks at under 7 GB. The flood and the limits are unchanged. The test then passed on untouched memory, and still fails on `1ae0ada`, with 1.63 s.

**The flood of handshakes starved the clients beside it.** Writes stalled for 2.07 s on a busy machine, and for 1.57 s on a quieter one, where a witness's slowest put took 0.17 s. The same flood now has a process of its own. It had 3.4 million handshakes answered in a minute, and the longest stall was 37 ms.

**A mass expiry can still cost sessions when every node is starved.** In a one-off test, 60,000 leases with 16 keys each ran out together, beside 20 sessions on each of five voters and two replicas. A crowded node shared one core with seven busy loops. With no node crowded, or one, no session was lost and the keys were gone after 8.3 s. With all crowded, writes stalled for up to 4 s on this build. In the run that failed, every node stopped answering for 2 s. One node's clients, which knew no other node, had no reply for a TTL and gave up; the clock was held for 7.3 s, and no renewal was told that its lease was gone. Leadership had also changed once before the kill. Pacing by CPU time shows no difference in so few runs:

| Sessions lost, in each run | `ae8748e` | `6e5558f` | `9390ac3` |
|---|---|---|---|
| All crowded, of 140 | 140 | 38, 0 | 0, 0 |
| The same with a voter killed as the expiry begins, of 120 | 118 | 0, 0 | 20, 0 |

Two tests are new, and both fail on `6e5558f`: `TestWipedFirstNodeFoundsNoSecondCluster` and `TestFullLinkKeepsAClientWhoseCallWasCancelled`.

| Change to other tests | As strict? |
|---|---|
| `513579b`: only one of the node's tests lengthens the backlog's timeout | Stricter. The rest have 4 s again. |
| `2898f1f`: the tests' `add` repeats a refused addition for up to 60 s | Slightly **looser**. It accepts only "not enough started members", but a needless refusal would now pass. Two tests were added. |
| `3bcec72` | A test was added. |
| `6e5558f` | No test changed. The stated bound is wider by a quarter of the slack, and the tests keep the narrower one. |
| `678869f`, `9390ac3` | No test changed. None tells CPU time from wall time, since the stories and the simulator make their figures up. |

## The check at `171beb3`

By a tester who wrote none of the code. It stopped at the first broken promise, so only the new `TestMassExpiryOnCrowdedCoresCostsNoSession` ran. That is the one-off test above, with renewals spread evenly over time, a key on each session, and 80 more clients that know every node. No record showed a wrong answer or an early expiry.

| Sessions given up at full size, by clients of one node and of every node; seed 60101 | Before the runway | `171beb3` |
|---|---|---|
| No node crowded | 0, 0 | 0, 0 |
| One replica crowded | 17, 0 | 20, 0 |
| All crowded | **86, 35** | **3**, 0 |
| All crowded, and the leader killed | **42, 13** | 0, 0 |

Each ran once, and bold figures failed the test. The store still had every one of those leases when its client gave up. The small size passed on two cores in 43 s, with seed 60102.

**Load alone still cost three sessions, which breaks P8.** All nodes were alike, none failed, and none stopped answering. On one voter a write took up to 2.4 s, but a renewal took 5.0 s. A stream answers in order, and renews again whatever is older than its slack. By the times in the record, each group of renewals went stale while it waited for the second round of the group before. A client that knew every node came within 0.2 s of giving up too.

**The crowded replica's own clients are not promised their sessions.** The design has expiry wait only a bounded time for one node that lags, and has such a node end its streams so that clients move. The same goes for one node that falls behind after the leader's death. It does not excuse a loss when load is the only trouble.

| Change to other tests | As strict? |
|---|---|
| `a29ed45`: a tier of 128 KiB buffers, and a process for the flood of handshakes | Yes. The floods, the limits and the assertions are the same, and a failure of the flood's process fails the test. |
| The stories and unit tests of the runway, the doubling and the gates | Added. None runs the node's `Runway`, or the runway together with pacing. |
| The simulator's overloaded nodes report a runway | The same checks. Only made-up advances count against it, so a leader that was once overloaded spends its whole budget for the rest of its term. |

## The check at `7ee1451`

By a tester who wrote none of the code. It stopped once a promise had broken, so the rest of the suite, the runs of random faults, mixed builds and known faults 3 to 5 did **not** run. No record showed a wrong answer or an early expiry. Each row ran once, at full size, on 16 cores beside one other run.

| What ran | Seed | Result |
|---|---|---|
| Mass expiry, no node crowded | 60101 | Passed |
| One replica crowded | 60101 | Passed. Its own 20 clients gave up, which is excused |
| All crowded | 60101, 70102, 70103 | Passed, with no session lost |
| All crowded | 70101 | **Failed**: 20 clients of one voter gave up, and 3 that knew every node |
| All crowded, and the leader killed | 60101 | **Failed**: one client that knew every node gave up |
| The storm | 70104 | Passed |
| Overload | 70105 | **Failed**: the watch was silent for 1.53 s, against 1 s |
| Late expiry with troubled nodes, and with one slow link | 70120 | Passed |
| Expiry while most nodes are starved | 70120 | **Failed** in two of three forms: the clock was not held |

**Starved nodes no longer count as most.** Since `7ee1451`, a node's reports abstain for 75 ms after every silence of 0.3 s. A node that runs only in short bursts may send nothing later than that. It is then counted as one that keeps up, both while it runs and through its next silence, so the hold comes out of the budget. In `TestExpiryResumesWhenMostNodesAreNoLongerInTrouble` the lease was gone when it should have been held. Two builds from just before that commit passed all three forms.

**Load alone still costs sessions, which breaks P8.** With seed 70101, writes took about 2 s on every node for 6 s, and up to 2.6 s on one follower. That one fell 3 s behind and stopped answering for 0.5 s. Its clients had no reply to a renewal for 10 s. When the leader was killed, its connections stayed open for 1.8 s after it fell silent, and a replica stopped answering for 0.3 s. The one client's reply came 0.1 s too late. The store still had all 24 leases. Whether the first fault contributed is not known.

**The cause of overload's silence is not known.** It came as the flood began, while other writes were still being acknowledged. That is when the test starved itself before, but this run had no witness.

**One slow leader now delays a mass expiry past the bound for a slow node,** as `docs/guarantees.md` says it may. In a one-off form that crowded only the leader, with seed 70121, the keys were gone after 17.1 s. That is 11.2 s with a crowded replica and 8.8 s with none, and the test allows one slow node 14.2 s. No session was lost. The delay is bounded by the work, not by a time, whereas the design has expiry wait "a bounded time for one that lags". The runway also tends to keep the leader from falling the 3 s behind that would end the wait.

| Change to other tests | As strict? |
|---|---|
| The story of the runway | It matches the new rule, and is **looser** as the rule is. It requires 3.5 s of the clock in the 10 s after apply stalls, so it does not pin the stated 3 s. |
| The simulator reports no runway | **Looser**. It no longer runs the runway at all, so its bound on a slow minority holds only without one. |
| Two stories of replicas | Added. Neither has a write in flight when the term falls, nor a loop of more than two. |
| Renewing again in one round; late and overtaken load reports | No test was added. |

## The check at `90de436`

By a tester who wrote none of the code. Each row ran once, no test was changed, and **nothing failed**. Overload had the machine to itself. The rest ran two or three at a time on 32 cores.

| What ran | Seed | Promises | Result |
|---|---|---|---|
| Overload at full size | 70105 | P3, P8 | Passed. A witness's watch never waited over 0.42 s |
| Mass expiry at full size, all crowded | 60101, 70101, 80101, 80102 | P7, P8 | No session lost of 220. The keys were gone after 19 to 22 s |
| The same, and the leader killed | 60101, 80103 | P7, P8 | No session lost of 200; 21 and 22 s |
| The same, with no node crowded | 60101 | P7, P8 | No session lost; 9.1 s |
| The same, with one replica crowded | 60101 | P7, P8 | Only one node's 20 clients gave up, the crowded replica's, which is excused; 12.0 s |
| The storm at full size | 80104 | P8 | Passed |
| 3 minutes of all faults; 2 replicas, 400 instances | 70111 | All | Passed: 476,661 calls |
| 3 minutes of changes of membership, wipes, rollbacks, blackouts and restarts; 3 voters, 3 replicas, no compaction | 70112 | All | Passed: 359,957 calls |
| 3 minutes of all faults, each start being this build or `ae8748e` at random; 3 replicas | 70113 | All | Passed: 455,822 calls |
| The whole suite at the small size, with the 26 known faults: 50 tests | 70110 | All | Passed |
| At full size: expiry while most nodes are starved, late expiry with troubled nodes and with one slow link, and known faults 3 to 5 | 70120 | P7, P8 | Passed |

The other tests did not run at full size. Random faults with TLS, the planted bugs and the comparison with etcd did not run.

**The passes do not settle two earlier failures.** A mass expiry with every node crowded lost sessions in two of five runs before and none of six now, which is too few to call it gone. Writes still stalled for up to 2 s. Nothing in this commit was aimed at overload's silence, and it did not recur, so its cause is still unknown.

**The fix leaves two cases open.** Both show when made-up reports are fed to `Loads` alone. Neither was seen in a cluster, and neither can end a lease early.

- A node counts only once its reports have spanned 75 ms with no gap of 0.3 s, and that is forgotten after 2.3 s of silence. So a node that runs only in shorter bursts still never counts after such a silence, or with a leader or source that is new to it. The hold for it then comes out of the budget.
- A late report counts again if it comes 0.3 to 2.3 s after a steady sender's last one, even if it is the older of the two. A slow replica that has moved can then be counted at two sources for up to 1.3 s, which can only delay expiry.

The commit adds one unit test, which covers neither case, and loosens none.

## The check at `e7fc3f0`

By a tester who wrote none of the code. The runs were on separate, otherwise idle machines, two or three clusters to eight cores. They began on earlier commits, to find faults sooner. The last binary was a release build that also had `d1ac4a8`, which adds a crate.

### What is promised, and how a record shows it broken

| Promise | Broken if | Checker |
|---|---|---|
| P1 | An acknowledged write is not in the log, or a node ends with other content | Existed |
| P2 | The log has a gap or a repeat; two writes share a revision | Existed |
| One founding, one leader | Two nodes name different clusters, or different leaders for one term | **New** |
| P3 | A change has no call, or a refused one; a read differs from the log | Existed |
| P4 | A key's calls have no order; a call acts before a revision that was already seen | Existed |
| P5 | A watch differs from its slice of the log, goes quiet, or is falsely compacted | Existed |
| P6 | A winner was never the oldest; a fenced write passes outside its tenure | Existed |
| A release releases | The key exists at the reply's revision | **New** |
| P7 | A lease is seen gone early, or its keys go apart | Existed |
| An ended lease stays ended | It is found alive later, a revocation leaves its keys, or its id is granted again | **New** |
| P8 | A connected majority does not commit; a storm costs a session or an election | Existed |
| P9 | A restarted node answers below what was committed | Existed, but was blind to faults from outside. **New:** no node goes below its own answers |
| A backup holds every earlier write | Its revision is stale, its count of keys is wrong, or it does not verify | **New** under faults |
| `put`'s exit codes; `watch` resumes from its position file | As P1, P3 and P5 | **New** |
| `lock` stops its job before the lock passes on | A lower token follows a higher one in the jobs' shared pipe | **New** |
| A withdrawn permission holds | A call passes, or a later value is shown | **New** test |
| A rolling upgrade loses nothing | Any of the above | Existed for one order. **New:** random orders, under faults |

### What ran

| Commit | What | Calls | Result |
|---|---|---|---|
| `65e57a9` | 10 runs of random faults, 4 minutes each, seeds 91001 to 91010 | 2,743,136 | Passed, without the new checkers |
| | 8 real power cuts of all five voters, disks at 8 MiB/s | 205,915 | Passed |
| | `tests/go/faults` but for the catalogue's test | | 67 passed; failure 5 |
| `a776c78` | 18 runs, 8 of them upgrades, seeds 92001 to 92028 | 3,230,692 | 7 passed; failures 1 to 4 |
| | 9 real power cuts of all five, with an upgrade and two wipes between them, disks at 4 MiB/s | 108,392 | Passed. A start then takes 10 s |
| `7d90ddb` | 11 runs, with 3, 4, 5 and 7 voters, seeds 93001 to 93011 | 1,778,407 | 9 passed; failures 1 and 3 |
| `e7fc3f0` | 8 runs of 150 s: replicas, TLS, the commands, changes of members, and wiped, copied and damaged folders, seeds 95001 to 95010 | 1,625,229 | Passed |
| | 7 upgrades from `76b6cf1` under faults, with the two seeds that had deadlocked | 542,268 | Passed |
| | 7 real power cuts of all five, disks at 8 MiB/s and 400 operations a second | 153,573 | Passed |
| | 24 tests of identity, restores, the upgrade, the commands and permissions | | Passed |
| | One blip of 40,000, on a busy machine | | Failure 6 |

### Failures

1. **A mixed cluster waited for ever after a blackout** (seeds 92025 and 93002). The survey's `Standing` had lost its variant for zero, so prost took `Unchecked` for the default and left it off the wire. The release read that as `Lost`, and the reverse would have let a wiped node of the release count as a witness. Fixed. The second record also lacks its last writes, all from the moment of the cut: its log could not be read further, since no node served again.
2. **`lock` killed a stopped bystander with SIGHUP** (six runs, whose paused nodes died). Its supervisor left the caller's process group but not its session, so each job's end orphaned that group anew. The release did not. Fixed.
3. **Status named two leaders in one term** (five runs). For a second after a leader was removed, the others gave its incarnation in place of its member id. There was one leader. Fixed.
4. **An older replica that was down for 3.4 s was shut out** (seed 92027), since the last voter had just been upgraded. That is by design, so the test was wrong to expect it back, and now upgrades a voter last. The manual now says to take replicas first.
5. **The wiped first node of a grown cluster founded a second one, and served.** `WipedFirstNodeFoundsNoSecondCluster/slow_calls` failed once, beside three other tests on eight cores. The node founded 0.53 s after it started, and a member's dial was cut off at that moment. Why no dial came sooner is unknown. It did not recur in 24 runs of `7d90ddb` or 24 of the release. **Open:** with its first flags, such a node has only half a second of listening to go by.
6. **The blip lost 3 of 80,003 live sessions** (seed 2051659322), passed its other 14 checks, and missed every target. Builds held the load average at 30 to 84 on 32 cores, and the drill's own timers were 967 ms late at p99. That probably explains it, but no quiet run has shown so. **Open.**

With debug assertions, `h2` 0.4.21 sometimes panics when a connection is dropped (`!self.has_streams()`). The task ends and the node goes on. A release build has no such assertion.

### Tests that were changed

Every change to an existing test since `76b6cf1` was read. These were less strict; the rest follow a behaviour that was changed on purpose.

| Test | Change | Verdict |
|---|---|---|
| `a_member_removed_while_away_finds_out_and_disturbs_nobody` | 1 s to 2 s | The old limit passes, and is back |
| `an_old_or_empty_disk_does_not_elect_a_node_that_missed_a_write` | 3 s to 5 s | Likewise |
| `a_second_voter_joins_a_first_that_has_forgotten_that_the_change_committed` | 3 s to 6 s | The old limit fails: this case is slower |
| `a_change_that_leaves_the_voters_alone_does_not_keep_a_second_voter_out` | Removed; two tests of a wiped first node use three voters for two | One of two voters can no longer rejoin from an empty disk. The guarantees say so |

### Not checked

Authentication, real certificates and the JSON gateway under the recorded load; a backup's values; restores and imports under load; `elect`, `register` and `discover`, which the test of beliefs covers; a disk lost in mid-upgrade; two-voter clusters; P8 at full size. The planted bugs were not run, so nothing here shows that the real power cuts would have caught a missing sync.

## The check at `a0ec98a`

By a tester who wrote none of the code, on separate machines, with the release build. It began on `15edb6c`, to find faults sooner. Each row ran once. **No record showed a lost write, a wrong answer, a gap in a watch or an early expiry.** Five runs failed in other ways, and none of those is fixed.

### What is promised besides

The list at `e7fc3f0` stands. The cold start, overload control, write credit and the memory budget add these:

| Promise | Broken if | Checker |
|---|---|---|
| A node that is loading answers as a warm one does | A read, comparison or deletion of an old value differs from the log | **New:** the load asked for no old value until its last read |
| A cut while loading or merging loses nothing, and a damaged value is never served | As P1 and P3 | The faults `cut-loading`, `cut-merging` and `damage-run`, and real power cuts |
| Renewals overtake writes | A renewal is applied behind writes that wait for credit | **New** test. It was not tried against a planted bug |
| A lease lasts its TTL and slack from when its renewal was sent | It expires sooner, even if the answer went stale | The simulator, **restored** |
| A leader with a bad link gives way; a storm is served a few at a time | | Existed |
| Clients' buffers keep to one budget | | `tests/go/front`, which did not run here |

### What ran

| Commit | What | Calls | Result |
|---|---|---|---|
| `15edb6c` | 11 runs of random faults, 3 of them upgrades, seeds 96001 to 96003 and 96011 to 96018 | 1,386,767 | 10 passed; failure 1 |
| | 2 real power cuts of all five voters, the second while loading | 97,001 | Passed. A first try ended in its set-up, as the disks were slowed too soon |
| | 21,000 seeds of the simulator, from 900000 and 910000 | | Failure 2 |
| `a0ec98a` | 7 runs of 200 or 240 s, with 3, 4 and 5 voters: replicas, TLS, the commands, changes of members, and wiped, copied and damaged folders, seeds 97003 to 97006 and 97008 to 97010 | 1,736,362 | Passed |
| | 5 upgrades from `76b6cf1` under faults, seeds 97001, 97002, 97007, 97011 and 97012 | 537,745 | Passed |
| | 11 real power cuts of all five voters in three runs, with 160 to 480 MiB of old values. Eight were on disks of 12 MiB/s, where a start took about 6 s, and three of those came while every node was loading | 633,661 | Passed |
| | All 78 tests of `tests/go/faults` at the small size, in eight parts on two cores each, seed 97100 | | Passed |
| | 100,000 seeds of the simulator, from 1000000 | | 99,997 passed; failures 3 to 5 |

### Failures

1. **A damaged node stopped a round later** (`faulttest -seed 96013 -duration 150s -ballast 60 -faults damage-run,cut-loading,cut-merging,damage,wipe,copy-back`). Its truncated run was still unrepaired after 20 s and two blackouts. Then an entry needed a value that its peers had compacted, and it stopped and asked to be started again. Once started, it served within 2 s. So it needs a supervisor, and the test, which excuses that stop only in the round of the damage, can fail this way again. The code did not change before `a0ec98a`.
2. **Four of five voters waited for ever** (seed 912748 at `15edb6c`). They had separate logs and late data volumes, and trimmed their logs against checkpoints on the bare mount points, which the volumes then hid. The fifth was too far behind. They kept every file. P9 allows the wait, so the simulator is wrong to demand progress there.
3. **A restored lone voter founded an empty cluster under the same id** (seed 1003567). It had never served. Its data folder was wiped, and its separate log, which it had just refused as damaged, was not. No write had been acknowledged, but the restored data was missing without a word.
4. **A restored member refused its own log as another cluster's** (seed 1070959). Before it had joined, both its stamp and its log were damaged. `read_stamp` takes such a log for used, and a used log beside an unfounded folder for foreign. It needs an operator, though only a minority failed.
5. **A healthy voter stopped as foreign** (seed 1089887). The other two of three had each been given another cluster's folder, one after the other. A peer's mark as foreign ends only when that peer is heard again, so two marks made a majority. It kept its files, but its message says to move them away, which there would remove a good copy.

What became of them:

1. The node now mends itself while it runs. It fetches a snapshot, apply skips to it, and the entries that it covers do nothing. Restarting the node's threads inside the process was the other option: it would have dropped every client, and set the only local checkpoint aside before another was durable. The harness excuses no exit.
2. The simulator still demands progress in every ordinary run. It leaves a data volume unmounted when mounting it would hide the last checkpoint that reaches the logs. Calling such a run reckless would have dropped the demand.
3. The founding record shows whether it was a restore, by its cluster id. That was true of several founders already; a lone one's id is now derived from its lineage, so that it can be checked too.
4. A damaged log without a stamp is refused beside a restored folder only if what can be read of it shows use. An empty data folder still takes such a log for used, since it might otherwise found a second cluster.
5. Strangers count only if they were there together ([simulating-identity.md](../../simulating-identity.md)), and only once the node has replayed its log ([last-copies.md](../../last-copies.md)).

One run passed but was slow. With every read taking 20 ms, the time from a blackout to the next commit was usually a few seconds, but once 17 s and once 37 s (seed 97005). Replay may have been waiting for old values one at a time; that was not confirmed. It no longer does: see [last-copies.md](../../last-copies.md).

### Tests that were changed

| Change | As strict? |
|---|---|
| `writes_apply_in_the_order_of_the_calls` has no renewal overtake | No. `TestRenewalOvertakesWaitingWrites` now shows it from outside |
| The window of starts has 1.9 s, not 1 s, to admit 500 | No. The old limit fails, since the window grows more slowly. It now has the 1.56 s that it needs |
| The simulator's P7 promised nothing for a stale answer | No. Restored, and with the slack that was asked for |
| The simulator's bound on late expiry uses that slack; overload's figures come from the real pacing | Yes, as the guarantees state it |
| A damaged node may stop and ask for a restart | **Looser**, as the product is: see failure 1 |
| The loader gets 40 to 75% of the disk, not 60 to 95% | Looser for the loader, stricter for the log's syncs |
| The node's mapping of failed writes to "refused" or "timed out" has no unit test | Looser. The simulator and `RefusedWritesAreNeverApplied` check it |
| Format 1's delta is built by hand, on a base of one chunk | Yes. Deltas are not merged by chunk |
| Two silent nodes hold the lease clock for 3 s, not 2 | Yes. The tolerance and the stated bound are the same |
| An import's first revision is at least the reported one, and "compacted" names the revision before the first write | Yes. The jump is deliberate, and a new test requires that no revision is shared |
| Longer lines on a full link, 600 seeds for 300, unread watchers with a revision each | Yes, or stricter |

### Not checked

Logins, real certificates and the JSON gateway under the recorded load; only the suite's own tests log in. The Rust process tests and `tests/go/front` on two cores. P8 and the memory budget at full size. Restores and imports under load, a disk lost in mid-upgrade, and two voters. Real power cuts with TLS, or with gigabytes of data. Only the two planted bugs of P7 were run, so nothing here shows that the real power cuts would have caught a missing sync.

## The check at `29d4149`

By a tester who wrote none of the product's code, on one machine of 32 cores whose load average was mostly 50 to 150. It began on earlier commits, to find faults sooner. Each row ran once. **No record of real processes showed a lost write, a wrong answer, a gap in a watch or an early expiry.** One documented promise was broken, and is fixed. Two seeds of the simulator lost a write, each within a stated limit, and one of those still fails.

### What is promised besides

The lists at `e7fc3f0` and `a0ec98a` stand.

| Promise | Broken if | Checker |
|---|---|---|
| A cut-off node shows only committed writes, never goes back, and is silent after a start | As P3 and P9 | Existed |
| It says how stale it is | An answer lacks a write that is older than its age | **New** |
| It says so after three election timeouts | An answer with no age lacks an older write | A one-off test, and **new** from `29d4149` on |
| Replicas keep every promise while their tiers change | Any check | Existed; now run with 10 replicas under random faults |
| A session that is sent away keeps its lease and its watches | As P5, P7 and P8 | **New** load: no recorded session had lasted long enough to be moved |
| A replica that the clock leaves behind costs no session that can move | A client that knows three replicas gives up | A one-off test |
| A vast lease ends in one revision, though threads share the work | A read shows a part, or nodes differ | A one-off test, since no other has enough keys for a second thread in a real node |
| Every node gives a revision the same time and its true cause | Two differ, the cause does not fit the calls, or either is lost | **New** |
| Limits on bytes and leases are exact | A tenant is over one, is refused with room, or is miscounted | **New** |
| Sessions may pass the quota by a sixteenth, once no node is 0.1.0 | None starts, the store grows further, or builds differ | A one-off test |

### What ran

| Commit | What | Calls | Result |
|---|---|---|---|
| `0e842e6` | 4 runs of random faults, one an upgrade, seeds 110001 to 110003 and 110005 | 800,056 | Passed |
| | A node is cut off, with and without a pause | 4,057 | Failure 1 |
| | The four one-off tests below | 105,585 | Passed |
| `6abc950` | 4 runs, two of them upgrades, seeds 110011 to 110014 | 1,034,671 | Passed |
| | 20,000 seeds of the simulator, from 5000000 | | Passed |
| `a36f66d` | 2 runs, seeds 110021 and 110022 | 593,155 | Passed |
| `29d4149` | A soak of 30 minutes: 220 rounds of every fault, with two replicas, seed 111000 | 2,172,430 | Passed |
| | 5 runs of 4 or 5 minutes, with 3 to 5 voters and up to 10 replicas: TLS, the commands, changes of members and damage. Seeds 111002, 111003, 111005, 111007 and 111008 | 1,644,909 | Passed |
| | 3 upgrades from `76b6cf1` under faults, seeds 111001, 111004 and 111006 | 423,058 | Passed |
| | A node is cut off, with and without a pause | | Every answer after a pause had its age |
| | One-off: a lease of 400,000 keys expires, or is revoked; then a blackout and a wipe | 14,661 | Passed |
| | One-off: sessions on a full quota, through an upgrade, a wipe and a blackout | 9,862 | Passed. None started until the last node was upgraded |
| | One-off: 600 sessions on two of six nodes, with TLS and a rolling restart | 66,295 | Some were moved, and none was lost |
| | One-off: 480,000 keys expire while one of 12 replicas has an eighth of a core and half of 96 sessions | 1,092 | Gone after 13.3 s, and no session was lost |
| | The drill: `failover` of 6,000 instances on 10 replicas; `failover-pause`, `blackout` and `rolling-restart` of 4,000 on 5 | | All 15 checks passed in each; failure 4 |
| | Seeds of the simulator from 7000000, stopped some way past 7023763 for the fix of failure 2 | | Failures 2 and 3 |
| `52ab5ef` | 100,000 seeds from 7100000. The server's code is that of `29d4149` | | Passed |

The soak, seeds 111001 and 111002 and the cut-off node ran a build without link-time optimization, and the other runs at `29d4149` the release build. Its nine runs of random faults checked 7,054 answers with an age and 21,292 refusals at a limit, and nodes moved sessions in each. The one-off tests are not in the repository.

### Failures

1. **A node that had been paused gave stale answers with no age.** It was cut off and paused for 12 s. For 2.8 s after it woke, its serializable reads lacked writes from up to 14.8 s before, with no `tidewater-stale-ms`, since paused time did not count towards the three timeouts. With no pause, the worst was 2.9 s. Fixed in `b15bbcd`.
2. **Seed 7002805 lost a committed entry** to a silent rollback while only a bare majority answered, which is [the limit](../../../docs/guarantees.md#the-limit). The simulator is meant to bring the witness back in time, but had left a failing sync armed on it. `52ab5ef` disarms that, and the seed passes. **Open in the product:** only the log's disk had been rolled back. The checkpoint was at term 4 and index 175, and the log at term 0 and empty, yet the survey saw nothing to suggest a rollback. A checkpoint may be ahead of its log, so that is no proof, but a node that took the hint would have waited and lost nothing.
3. **Seed 7023763, a reckless one, lost a committed entry** to a stale copy. A replacement had just retired one of three voters, and the entry was on that one and on the one that was then copied back. The originals were no majority of the two that were left, so the copy kept its vote, with its warning. That too is a stated limit, and the guarantees now say that one copy is enough at such a time. **Open:** the simulator still deals this fault, so the seed fails.
4. **A failover with replicas misses the target for leadership lag,** which is 3 s. With 10 replicas, two of them killed, it was 3.60, 3.49 and 3.57 s, and with none 1.50 s. That is too steady to be the machine's load. The dead replicas probably hold the lease clock, which was not confirmed. It is within P7's bound. **Open.**

The longest time without an acknowledged write was 21 s, in the soak. Some rounds leave no majority or make every sync take 2 s, but a record that passes is not kept, so that stall was not traced to its round.

### Tests that were changed

| Change | As strict? |
|---|---|
| `Known15` lets a cut-off voter answer serializable reads | No. It had also stopped requiring that a replica refuses them, and took any answer from a voter. It now requires the refusal, and an age |
| `a_node_without_a_majority_is_alive_but_not_ready` looks only at the first of Status's errors | Looser, as there is a second now. `cut_off` checks that one's text |
| The simulator's P9 checks cover cut-off nodes | Stricter. It does not check the age, and no fixed seed is required to reach such a read |
| The simulator's tenant | Added. Its oracle is the same state machine, so it shows that nodes agree on bytes, not that they are right. The fault test now does |
| `069ce7b`: no second damage that hides a lost tail | One fault fewer and the same checks. The guarantees exclude that fault |
| `4f5a3a4`: a write before two members stop | Yes for its subject. It steps around a wait that P9 does not allow: if one of three is wiped just after a promotion and the others stop before they sync it, they need the lost one. The guarantees now say so. Six runs without the write did not meet it |
| `a25e494`: history may go with the checkpoints | Yes. It excuses only revisions that no node could have kept, and P5 allows "compacted" |
| The story of a mass expiry does not count a session that could have moved | Looser only for the new story, which loses two otherwise. The four older ones pass without that excuse |
| Damage skips the audit folder | Yes. The node never reads it |
| `cbca601`: the simulator counts a trim whose sync failed | Nearly. An uncovered trim still fails. If the frame did not survive, its entries go unguarded until the next loss |
| `a2651f8`: some twins get 5 s without other faults | The same checks. It reaches more changes of voters, as in failure 3 |
| `52ab5ef`: relief disarms failing syncs | Yes. It keeps a seed within the limit |
| `9b9bc5e`: two stories of strangers become one | Both cases remain, and must hold for longer. A node gets 3 s to stop as foreign, as the product now waits |
| A test of tokens sleeps 4 s, not 3 | Yes. The sleep lets the token end, and one was seen alive at 3 s. The test never asserts that it has ended |
| `b1d9555`: the text of a node that sends sessions away | Yes |

### Not checked

Real power loss, separate machines and lost packets: every cut was the preloaded library's. P8 above 6,000 instances, so not the storm at 400,000 that the guarantees say is not met; more than 12 replicas, so no third tier. Logins, the JSON gateway, the audit stream, `top` and `kick` under the recorded load. Limits for users, on writes and on watches. That a time is right, and not only the same on every node. Restores and imports under load, a disk lost in mid-upgrade, and two voters. The suite of `tests/go/faults` and the planted bugs, which are left to CI. The new checkers were tried on spoilt records, not on planted bugs.

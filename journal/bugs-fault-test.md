# Bugs found by the black-box fault test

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
- Once, on a crowded machine, `TestSessionsSurviveFailoversAndRollingRestarts` lost 7 of 50 sessions. Commits had nearly stopped 7 s before the leader was killed, and another cluster in the same test process stalled at the same time. The proxies or the shared disk would explain both, but I proved neither. The next three runs passed. Slow disks later reproduced such a loss, through needless elections: with syncs of 600 ms on every voter, all 50 clients gave up, and none did after the fix (`bugs-consensus.md`). In no run did the store expire a lease that was being renewed. That is the likely cause, but not proved for that run. With syncs of 1.6 s or more, a renewal can still take longer than the Go client waits.
- etcd's Go client 3.7.5 panics ("send on closed channel") if a requested progress notice arrives on a stream where a watch is being cancelled. The load now keeps the two on separate streams.
- Raw streams did not ask for `prev_kv` although their record said so. The checker reported it at once.

After the fix for a copied folder, at `4a0e7d4`, all of these tests were run again once, at the small size, and passed.

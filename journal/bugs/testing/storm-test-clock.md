# The test of a storm failed by chance (K44)

> Area: testing. Status: current. Result: The workload is the same, and the clock is now the count of the storm's answers.

**Found by** CI: `TestStormIsServedAFewAtATime` saw a running client wait 809 ms in a storm of 2.3 s. On a busy machine
it failed 1 of 10 runs, and 3 of 10 with `76c9deb`'s server.

**Cause.** The client had not waited behind new ones. The whole node had stopped, and its metrics port too. The test gives the node's core
to seven busy loops, so a background thread gets about 0.2% of it. Kernel stacks showed the shard in `madvise`, waiting for the lock on a
mapping, which a thread holds while it takes a page fault there. The stops were 0.2 to 3 s, and did not shrink with the storm. So the test's claim that the machine's
speed did not matter was wrong.

**Tried in the product.** Without huge pages, 15 runs passed, but one wait was still 23% of its storm, against the limit of 25%. The 15 runs between them, with huge pages,
passed too. That shows no cure, and huge pages stay. A node that must share its core with other programs is K27.

**Fix.** The workload is the same, and the clock is now the count of the storm's answers. The limits went from 2/3 and 1/4 of the storm to 3/5 and 1/5.

| Server | A quarter are ready after | The running client waits for | Runs |
|---|---|---|---|
| As it is | 25 to 35% of the answers | 1 to 11% | 40 |
| Patched to let all in together | 65 to 80% | 17 to 24% | 6 |

Both forms of the test reject all six runs of the patched server. A second reader found the new one as strict for the order of admission, and less so
for a stop of the whole node. That is now bounded only by a deadline of 5 s on each of the running client's calls.

## A test's own keepalive

`a_denied_write_never_reaches_the_log` lost its connection once, while all tests were crawling. Pausing the node for 8 s gives the same error, from the
connection's keepalive. No test of a bare connection is about that, so those send no pings, and each call's own deadline stands.

## Two failures on an overloaded machine

Neither test was changed. Both failed in a run of CI that shared its cores and disk with stress tests.

- `TestLeaderWithABadLinkGivesWay`: the nodes took 22 s to found their cluster, and one follower then stood still for 3 s. The leader gave way during the set-up, and leadership may move for that reason only once in 30 s.
- `drill::clients_that_use_every_node_come_through_a_late_store_and_slow_commits` saw an election, while others wrote 3.9 GB to the disk in 10 s. Its logs were not kept, so a stalled disk is only the likely cause.

## A failure on a quiet machine (storm-1)

In a run of CI the running client waited for 21% of the answers, against the limit of 20%. The test is unchanged, and the bug is open.

| Server | The running client waits for | Runs |
|---|---|---|
| 0.3.0 | 1 to 10% | 16 |
| `b4e3e54a` | 2 to 14% | 5 |
| `11e30c8b`, besides the failure | 1 to 16% | 21 |

So the tail may have grown since 0.3.0. Five runs of each later build were beside CI, and 0.3.0's were not.

## The shard left the crowded core

Runs took either 5 s or about a minute. The test confined the node to a random core, and then moved its threads to the crowded one. A starved shard goes back to the cores that its node began with.
So on four cores, in three runs of four, the shard had a core to itself while consensus was starved. The shard then opened its window to between 100 and 236, and each wait spanned thousands of answers.

The node is now crowded on the core to which it is confined. The workload and the limits are the same, and every run takes about a minute.

| The shard | The running client waits for, of a limit of 20% | Runs |
|---|---|---|
| Has left | 3 to 10%, and once 19.8% in another series | 7 |
| Is crowded | 1 to 4%, and at most 2.2 s of its deadline of 5 s | 21 |

storm-1 stays open, since its script also starves the test itself. The nodes of `TestMassExpiryOnCrowdedCoresCostsNoSession` are not confined, so their shards can leave in the same way.

With the later change to admission for clients that never pause, 19 more runs passed. The running client waited for at most 4% of the answers, and 1.8 s. A debug build patched to let all in together fails by the deadline of 5 s; no unpatched debug build was run beside it.

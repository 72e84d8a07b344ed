# Independent tests of the rules for starved replicas, and of shared names

> Area: testing. Status: current. Result: Tests of starved replicas and shared names by someone who wrote neither.

These tests of [starved replicas](starved-replicas.md) and [shared names](sharing.md) were by someone who wrote neither.
They ran on three cores of a machine whose load average was 90 to 400, so times are rough.

## Replicas

Three voters and 18 replicas each had a network namespace. Clients wrote, read linearizably through the replicas, and renewed and then abandoned leases of 8 s.
The faults: relays cut off, killed, paused 90% of the time, or capped either way; voters capped at 900 KB/s meanwhile; a follower or the leader killed.
One run had 8 faults. Another had 16, with a voter and six replicas of 0.3.0.

| Check | Result |
|---|---|
| Stale reads | None in 7,900 |
| A relay that is cut off | Ended its watch after 2.8 to 2.9 s, and stayed unready |
| After each fault | All replicas served within 6.3 s, and the tiers had formed within 8 s |
| Leases that ended early | None |
| The latest end of a lease | 15.4 s, with every relay capped. Three more rounds had 14.1 to 14.3 s. Each had struck every relay at once, or followed such a round. Whether most nodes were then behind, which lifts P7's bound of 13.3 s, was not recorded |

No crowd of clients was played, so the moves between lines were only read.

### Found: a stranded replica

A follower with a network queue of 10 ms took no guests. So a replica behind one slow path stayed there, and did not serve, for as long as other traffic kept a queue on every follower.
The leader could not help, since it learns of a slow relay only from a replica that has left it.
A story shows that for all of its 23 s. On real processes, with a bulk copy from each voter, the replica got away within 6 s, at about the time that one queue dipped.

| Option | Outcome |
|---|---|
| Take any guest while the feeds are prompt | Not tried. It would add load in the collapse that the rule was measured against |
| Take only one that has stopped serving, while every feed is prompt, once in 2 s | It was out for about 1 s. But in the story of crowded followers, the tiers did not form again in 15 s |
| The same, only while most other replicas serve | That story failed alike |
| **The same, and only if the replica is in its assigned place** | Both stories pass. The replica still sends its clients away once |

A guest whose own path turns slow is not rescued; it waits for its relay. The fix has not run on real processes, nor under the starved fleet. The simulator has no network queues, so it does not reach the rescue.

## Shared names

Twelve commands ran `assign`, `lock --limit`, `lock --shared` and `lock` on three nodes for four minutes, through 117 kills, pauses and cuts of commands and nodes.
Each job took a file lock that would show an overlap, and many ignored SIGTERM or left children behind.
There was no overlap in 134 tenures of partitions and 154 of locks. Each partition's tokens rose, and the spread ended even.
Bad numbers, long names, malformed claims, missing or revoked rights and each kind of tenant's limit were tried too.

| Found | Fix |
|---|---|
| `assign led/2024 --partitions 4` made the workers of `led` release all 8 partitions. Its keys passed for theirs, with another count | An owner's ID has no slash |
| An `assign` that a limit on bytes refused owned nothing, and printed nothing | It prints the library's warning |
| A lone worker exited at the soft limit on descriptors, just when the others had gone | It raises its own limit. Its commands keep the caller's |

Partitions are still taken 64 at a time, so a tenant with room for fewer than a batch gets none of it.

## The merged client harness

[The merge](client-specification.md) kept every scenario, fault and limit. One check was looser: a belief without a time or token was read as zero, so a step with no end could never overlap.
Such lines are refused again.

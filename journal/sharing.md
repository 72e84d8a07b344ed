# Semaphores, read-write locks and partitions

> Area: leases. Status: current. Result: The server decides who holds, and each grant is one leased key.

## The problem

There was only the exclusive lock. With 256 locks as partitions, the first of four workers took all 256. Five locks as a semaphore cost
810 tries for 20 jobs. Whatever replaced them had to work in four libraries, beside etcd's clients, and beside nodes of 0.3.0.

## Who decides

Only the last option was built. The others were ruled out on paper.

| Option | Outcome |
|---|---|
| A recipe in each library | Four copies of the rules and of the balancing, which must agree to be safe |
| A new field in the Lock call | An old node ignores the field, and grants an exclusive lock without a word. The call's key would also need [withdrawing](withdrawals.md) |
| New commands, with apply assigning partitions | It needs a format, and adds work to expiry in a blip. One user's command would put another's keys, past that user's rights and limits |
| **The client puts an ordinary key, and two new calls judge it** | Chosen. Apply and the formats are unchanged, an old node answers Unimplemented, and each library's code for late puts and withdrawals is used as it is |

Reading is enough because nothing can come in ahead of a key. Once a claim holds, it holds until it is deleted. Every plain lock waits for all
older keys, so it is a correct writer without knowing of readers. That was tried with `etcdctl lock` and 0.3.0's `lock`, on a cluster with two nodes of 0.3.0.

**The kind and the number are in the key's name.** A value can be changed, and may still be on disk after a start. A separate key for the
limit would need a rule for deleting it. The oldest claim sets the number. If any claim ahead did, a caller with the wrong number would get
right ones refused in the moment before it withdrew.

**The calls wait, for a time that the client sets.** A client that watched the prefix would ask again after every release. A node counts
deletions instead, and looks again only when enough have happened. A stream would have needed its own detection of silence in four libraries.

## Partitions

Each partition is a lock, taken by a transaction that a node makes in the worker's name. Safety rests on that transaction's conditions, and the
plan only chooses what to try. No step of the plan changes its quotas, so workers that look at different moments do not undo each other.

- The first draft released partitions through the call. A key that is never used again lets a client release with a plain delete, which may land late.
- The first draft had no count in a partition's key. Workers with a new count could then start while the old ones, whose claims were gone, still
  finished. Now they wait for the last partition of another count.
- Gathering applies only while no partition has an owner, so a worker that joins a running fleet does not wait. Its clock bears on no promise.

`assign` runs a command for each partition. One command for the whole set would be restarted at every change, on partitions that do not move.

The first `assign` started 276 commands for 256 partitions, over 22 s: commands were stopped while others started. Each start read all of `/proc`, and
each job made up for every missed tick, on the thread that passes renewals on. With both changed it started 256 in 5 s, and its CPU time fell from 8 s to under 1 s.
The two were not measured apart, and the machine's load average was about 320 before and 95 after.

## Figures

`examples/rebalance.rs`, with 256 partitions, 50 workers and five nodes. Both runs used the `dev` profile, and all processes shared four cores of a
32-core machine whose load average was 260 to 320. No release build or idle machine was measured.

| Change | Median, ms | Longest, ms | Most moved |
|---|---|---|---|
| One joins | 78, 83 | 149, 184 | 5 |
| One leaves | 53, 58 | 136, 100 | 6 |
| One's session ends | 46, 63 | 82, 96 | 6 |
| Ten join | 168, 183 | 255, 255 | 40 |
| Ten sessions end | 94, 138 | 141, 178 | 50 |

Fifty workers that started together made 256 grants, so nothing moved.

## Tests

`crates/state/tests/state/sharing.rs`, `crates/tidewater/tests/processes/sharing.rs`, the fuzz target `claims`, and the simulator's `--scenario sharing`.
The simulator runs the decisions, but not the calls' waiting. 1,000 seeds from 85,000,000 passed. With one rule broken at a time:

| Broken rule | Seeds of 100 that fail |
|---|---|
| A semaphore admits one more | 71 |
| A claim passes over a plain lock | 96 |
| A partition is taken without checking at commit that it is free | 76 |
| A new count does not wait for the old one's partitions | 5 |

## What is left

- A plain lock on a name does not wait for partitions that were taken after it queued, once their workers' claims are gone.
- A semaphore has no numbered slots, so a system outside cannot fence it by the highest token.
- Every change under a name makes each worker's node look at all its keys. Thousands of workers on one name were not measured.
- If some old partitions outlive the first new worker's arrival, it does not gather, and may take more than it keeps.
- A worker that a limit refuses, or that has stopped asking, leaves its share without an owner.

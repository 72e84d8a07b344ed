# The final check of format 4

> Area: testing. Status: current. Result: Records clients under faults against the promises of 0.4.0.

Someone who had not written the code listed the promises of 0.4.0, recorded clients' calls on real processes under
faults, and checked the records. The *candidate*
was `674e22b1` with the removal of deferred grace and the guards of takeover. The checks were
[repeated on `f210647e`](#the-second-pass), where several failed.

Everything ran on eight cores of one busy machine, in builds without link-time optimization. The figures are no measure of speed.

## The promises, and what checked each

| Promise | Checked by |
|---|---|
| [P1 to P4](../docs/guarantees.md): writes survive, in one order. A refusal is not applied. Reads are linearizable, or state their age | Recorder, fault test, lost site |
| P5: a watch misses nothing, and "compacted" is true | Recorder, fault test, lost site, drill |
| P6: one holder, and rising tokens. A Lock key is `NAME/LEASE.TOKEN`. Only waiters are withdrawn | Recorder, fault test, lost site |
| P7: no lease ends early, or later than its bound. Every lease gets its grace | Recorder, fault test, holders |
| P8: a majority commits, and a storm costs no session | Fault test, drill |
| P9: a wiped, copied, rolled-back or damaged disk gives no wrong answer | Recorder, fault test, restarts |
| [Rights and passwords](../docs/security.md) apply on every node at once. [Tenants](../docs/capacity.md#tenants) stay within their limits | Recorder |
| [Times and causes](../docs/commands.md#history) agree on all nodes. The Go module's views and leaderships are true | Fault test |
| [A rolling upgrade](../docs/upgrading.md) from 0.3.0 keeps all of these | Recorder, fault test |
| [A takeover](../docs/sites.md#take-over) loses only the last writes, reuses no revision or token, ends sessions and logins, holds grants, and stops the old site | Lost site, guards |
| A rehearsed or interrupted takeover stops no live cluster | Guards |
| The leader stays in its [preferred site](../docs/sites.md) | Earlier bugs' scripts |

| Check | What it does |
|---|---|
| Recorder | Five voters and three replicas in two sites, with mutual TLS and password logins. It records every gRPC and JSON call, and replays each answer against a model. It caught all of 23 forged records |
| Fault test | [`faulttest`](../docs/internals/testing.md#the-fault-test) with `-tls -replicas 2 -instances 300 -duration 4m`, upgrading from 0.3.0 |
| Lost site | Three or five voters and two replicas in two sites, with TLS and logins. 48 clients write, renew, lock and watch while the majority's site dies, the other takes over, and the first returns. In half of the runs the survivors lag by 1 s |
| Drill | A storm of 2,000 instances, with two replicas: `blip-secure`, `blip-password`, `failover` and `two-silent` |
| Holders | 120 holders with TTLs of 2, 3 and 8 s, of which 30 renew a second before the end. One or two voters of five are killed, paused or cut off, or the leader stutters, or all restart in turn |
| Restarts | One voter's log is rolled back, and mostly damaged too. It restarts alone or with all the others |
| Guards | Rehearsals on copies, real takeovers on moved or restarted nodes, and takeovers that are killed in each phase |
| Earlier bugs' scripts | The scripts that showed the bugs of 0.2.0 and 0.3.0 |

Only the fault test and the drill are in this repository.

## Results on the candidate

| Check | Result |
|---|---|
| Recorder | 529,344 calls and 34 faults: **failed** on a withdrawn waiter, as told below. With the upgrade, 520,124 calls and 43 faults or upgrades: passed |
| Fault test | 736,066 calls: passed |
| Lost site | 4 runs of 4 passed. The old site answered no call. Survivors that lagged lost 40 and 382 acknowledged writes, all of them the last, as documented |
| Drill | 4 workloads passed all 15 checks. Two missed the target of 30 ms for ready p99, with 74 and 131 ms |
| Holders | 14 runs: no lease was lost or ended early. An abandoned lease of 8 s lasted 9.2 to 11.9 s, and one of 3 s that was granted after the fault 3.2 s |
| Restarts | 32 of 32 rejoined, with every key |
| Guards | Three gaps, listed below. After each of 30 killed takeovers, exactly one cluster served |

## What was found

| Finding | Outcome |
|---|---|
| A second takeover inside a rehearsal's cluster stopped production | Fixed in `77518992`, and checked again |
| A founder that was killed between converting its folders and serving later stopped the old majority, which had acknowledged a write: 5 times of 5 | [Fixed later](bugs/backup/takeover-stops-the-wrong-cluster.md): takeover-6 |
| A replica that was killed just after a move passed for a copy, so its takeover did not stop the old site | Fixed later: takeover-7 |
| A waiter on a paused node lost its place in the line | Open: locks-1 |
| A lone founder on loopback needs `tidewater init` if a proxy stands at its peer URL | Intended. The upgrade step named only other addresses |

## Failures that were traced to the checks

- **The recorder reported a lease that ended early and came back.** The lease had lived throughout. Its only key was a waiter's, on a node that had
  just been paused. The key was withdrawn, and the call joined the line again: locks-1. The checker now accepts that only for a key
  that was neither granted nor first in line, within 2 s of a fault. The same record then passed. Nobody else has read that change.
- The recorder also needed the new Lock keys, and now rolls back one voter's disk at a time, which is what P9 covers.
- **Ten runs of the holders on 0.3.0, side by side, each lost half of their leases,** none early. The machine's load average was 71. Four
  more runs, beside the candidate, lost none. A stall of the machine is likely, and was not shown.
- **Five rehearsals stopped production** while the copies could reach it as they started. They passed once production was out of reach
  from the start, apart from the second takeover above. The guard covers only a copy that has never followed the old cluster.

## Earlier bugs' scripts

Scripts that are not named here showed no bug.

| Scripts | Result |
|---|---|
| K9, K10 (its restore), K22, K23, K24, K38, no login without a majority, a repeated Lock that rewrites its key | They show. Each is a documented limit, difference or known issue |
| Seven with a lone founder, two that import, and one that needs `faketime` | They could not be set up at first. With the flag that founds a cluster, allowance for an import's hold on grants, and that program, only K10 showed |
| The far leader | It shows without `--site` and `--leader-sites`, and not with them |
| K2, the lost last block, and two that need 0.1.0 beside this build | Outdated: they cannot be set up |
| The Kubernetes rollout, and a fault at the peak | Not run. They need an API server, and 32 free cores |

## Late changes

These had minutes of checking, on their own builds.

| Change | Result |
|---|---|
| Continuous backup, to a folder | Two uploaders ran while they and the nodes were killed or paused, and nodes were wiped. Each of 24 restores held exactly the writes of its time. 12 damaged archives were refused, and so was a user without the role |
| The same, beside a lost site | The archive lacked the last 0.9 to 1.0 s. The uploader exits only about 35 s after the site is lost, which failed two runs that allowed it 20 s |
| Members listed by host name | 24 changes and swaps of their addresses: all served again, with the last write |

## The second pass

It ran on `f210647e`. One change to the server came later: `db89b4a1`, which drops overtaken load reports.

**All the checks were started at once, which was a mistake.** The load average passed 240, on eight cores. Failures of timing below may
come from that alone, but that was not shown.

| Check | Result |
|---|---|
| Recorder | 221,917 calls and 25 faults: **failed.** Three logins with the current password were refused |
| Recorder, with the upgrade | 201,031 calls: passed. It ended with two voters still on 0.3.0 |
| Fault test, seed 4702 | **Failed:** no recovery, and 52 s without a write. Five of seven nodes still ran 0.3.0, and five leaders in a row heard no majority. Its 75,978 calls had no wrong answer. It was not run again |
| Holders | **3 runs of 10 lost leases:** 2, 4 and 5 of 120. None ended early. An abandoned lease of 8 s lasted up to 14.9 s |
| Lost site, drill, restarts, archives | All passed: 4 runs, 4 workloads, 16 restarts and 24 restores |
| Guards | 21 of 24 passed. Two showed takeover-6 and takeover-7. One repeated takeover was refused: takeover-8, which has no script |
| Earlier bugs' scripts | As before, but **three more failed:** a full disk stopped deletions, the drill lost 3 of 803 sessions in a partition, and a distant voter was rebuilt at 16 MB/s instead of 35. Two could not be set up for the load, and six need the recipes, which are gone |
| With the change of `db89b4a1` | The fault test, seed 4703, passed with 751,297 calls. Five runs of the holders lost nothing |

**The refused logins: late-1.** A node had been paused for 36 s during a change of that password, and the client had since made 19 more. After
the node resumed, neither of the last two passwords worked. A script then showed earlier passwords coming back after such a pause, in 3 runs
of 6. The call's outcome was unknown, so P3 allows this. It is listed because nobody would expect it.

**The full disk: full-7.** It showed once more in 23 further runs of the script and its port, and then in 2 of 14, beside 4 of 14 on 0.3.0.
So it is not new. A checkpoint fails for lack of room, and the log has filled the disk before the retry, 15 s later. A restart helped in five of the six. The other, on 0.3.0, needed more room.

**A test of the gate also failed under that load.** In `TestFullLinkAdmitsInOrderAndLosesNothing/replica`, clients that check health were served instead of refused, at a load average of 120.
At 200 it failed 2 runs of 12, and so did `674e22b1`. It failed in the next run of the gate too.
The test's delay surged from 120 to 230 ms so as not to pass for a longer path. A replica's pings showed only 125 to 190 ms of that, and in the failures its window opened from 8 to 37 places, as it does for a delay that is level within 40 ms.
Slower and quicker surges failed more often. The delay now surges to 296 ms, and no assertion changed: 20 runs of 20 passed, beside 16 of 20 before.

## Not checked

S3 and encrypted archives, the Java and Python clients, the resolver, `render`, `fleet` and its Sessions call, real power cuts, and more
than 2,000 instances. No single run had a storm and a takeover together.

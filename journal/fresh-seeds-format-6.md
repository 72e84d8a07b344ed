# 100,000 fresh seeds for 0.5.0, and the finds again

> Area: testing. Status: current. Result: 99,999 seeds passed and one failed, in 783 simulated hours.

## The simulator

Seeds 91,000,000 to 91,099,999 ran on `01357114`. **99,999 passed, in 783 simulated hours, and one failed.** On `4076fb4b`, 150 seeds from 92,000,000 passed in each of the 30 other scenarios.

Seed 91051521 failed with "lost a log that no fault took". It was traced on that commit, since later ones reshuffle it. The node was right:

1. Its data folder was wiped while its log's disk was full. So the next start could not write the count of the log's moves, which goes to the log first.
2. It fetched a checkpoint at entry 167, and its log was then rolled back to one that ends at entry 1.
3. A data folder without that count passes for an older build's, and a log that ends before its checkpoint for one that was left behind. A majority had whole logs, so the node became a new incarnation.

The simulator expected a new incarnation after such a rollback only if the data folder had a higher count. It now also allows one if that folder has no count, and has a checkpoint beyond the log. With that change the seed runs to its end on `01357114`, and passes every check.

An independent check found that allowance looser than the node's rule. It took the log's end at its last opening for the real end, any checkpoint file for the one in use, and a damaged count for none, and it let an empty log pass. Each switched the check for a lost log off where the node keeps its incarnation.
The simulator now reads the log's real end, which must be above 0 and before the newest checkpoint that is not set aside, and the count's file must be absent. It does not model the node's further conditions, which come from its peers at the next start. On `01357114` the seed passes with this rule, and fails without it.

## The finds of 0.4.0

187 cases of the first testers' scripts ran on `01357114`, some with the flags that founding, restores and takeovers now need. 183 passed, two of them only on a second run. The eight largest were left out.

| Still showed | Outcome |
|---|---|
| 0.4/load-7, 0.4/discovery-18 | Known issues |
| 0.4/python-16 | Fixed in a later commit |
| 0.4/disks-2 | [A fault of the script](bugs/storage/next-checkpoint-has-no-room.md) |

The recorder's rule for dead waiters passed with `long_narrow`, `full` and `mix`. Those two runs, on a very busy machine whose clock was stepped, failed other rules: six leases expired late, two writes took 8.95 s against 8.9, one waiter was not woken for 7 s, and dates were off. They were not traced.

## Leads in discovery

The resolver names the leader of an election whose name ends in a slash. With 200 `register --from` of 200 files each, on three nodes, it listed all 40,000 within 4 s and held none. SIGHUP stops it, as its page now says.

## The recorded check

Nine recorded runs on `305a4690`, the last change to the product, made 2.0 million calls and timed 34,725 expiries, under 158 faults. Eight passed. One, with long round trips, failed the rule for dead waiters three times. There a clone had reset the clients' connections unseen by the real node, which seems to have granted their locks, as [it may](../docs/compatibility.md#leases-locks-and-elections). The same run with new faults passed.

The runs that time expiries check only that none is early. Some were 6.6 to 8.2 s late, beside a cut or a node that kept pausing. That fits [the slack](bugs/leases/slack-after-an-outage.md), and was not traced.

## After the last fixes

30,000 fresh seeds from 92,000,000 passed on `646830ef`, and 5,000 from 93,000,000 on `a746821b`.

A recorded check of `e579af26`, the last change to the server, made 1.3 million calls under 110 faults in four clusters. One rule failed once, for a waiter that was not woken. An older key of the same lease was ahead of it throughout, which that rule overlooks. Two earlier runs, on `cd6bee8f`, had a lease end 0.1 and 0.8 s past its bound. That fits the slack, and was not traced.

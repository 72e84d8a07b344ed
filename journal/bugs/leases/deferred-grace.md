# Deferred grace cost live holders their leases

> Area: leases. Status: current. Result: Deferred grace was removed.

## The problem

[Deferred grace](../../deferred-grace.md) let leases that looked abandoned end on time after a fault, so that leaderships passed on sooner. It had to guess which holders
were dead. That made three regressions from `d0e4c37`:

| Id | What happened | Found by |
|---|---|---|
| grace-1 | A holder whose first renewal came in the last third of its TTL, as etcd's C++ client's does, got no grace and lost its lease | A script: a lease of 8 s, and a leader paused for 2.2 s after 7 s |
| grace-2 | The late stop of the clock delayed leases that were granted after the fault. One of 3 s lasted 7.2 s | A recorded check |
| grace-3 | Late renewals were remembered outside the checkpoint, so a leader that had restarted gave such holders no grace | It follows from the code, and had no script |

## The options

| Option | Verdict |
|---|---|
| Keep it, and tell holders to renew within two thirds of the TTL | Rejected. Programs that kept their sessions on `d0e4c37` would lose them, and etcd's C++ client renews later than that |
| Give grace to every lease that was never renewed, save late renewals in checkpoints, and keep a debt for each fault | Not built. It adds three more rules to a guess, and grace-2 would remain, since one clock serves all leases |
| Stop the clock at once for every lease, as `d0e4c37` does | Kept. It removes about 630 lines |

A lost lease stops a healthy service, while a late leadership costs a second or two after a fault. So the target for leadership lag gave way.
The quicker election stays. A new leader adds the part of the election timeout that it skipped to the grace, so clients get the same time as on `d0e4c37`.

The removed code is in [patches/deferred-grace.patch](../../patches/deferred-grace.patch). It applies to the commit "Give every lease its grace at once again".
Entries that such a build logged have a field 7, and its load reports a field 40. Neither changed the state, and both are now ignored.

## What it costs

Dead holders' leases wait for the grace again, so a quicker election no longer passes leaderships on sooner. Writes still resume sooner.

| Fault | An abandoned lease's delay with deferred grace | Now | Source |
|---|---|---|---|
| The leader is killed | 0.1 s | 1.3 s | The consensus stories, in simulated time |
| The leader is silent | 0.45 s | 2 s | The same |
| One follower is silent; two are | 0.05 s | 1 s; 3 s | The same |
| The leader's messages are 850 ms late | 0.45 s | 4.7 s | The same. The drill's lag with such a link was 5.3 s on `d0e4c37` |
| A voter runs for 100 ms in every 900, and the TTL is 8 s | Under 2.7 s, in a story | 5.0, 5.0 and 5.1 s | Five real nodes; the last run stutters a follower. The documented bound is 5.3 s |

With 10,000 instances of the Go module and the leader killed, the leadership lag went from 0.26 s back to the 1.5 s of `d0e4c37`. It is 2.2 s with the leader silent,
and 3.2 s with two followers silent. [Performance](../../../docs/performance.md) has the method.

## Tests

`TestLateFirstRenewalSurvivesAPausedLeader` and `TestEarlierChangesOfLeaderDoNotDelayANewLease` are the scripts for grace-1 and grace-2. Both fail on `674e22b1`.
The state behind grace-3 is gone. The simulator's `gray-failures` once required that a nearly ended lease got no grace, and now requires that it does.
The stories that required dead leases to end on time were deleted. Those about a live lease's grace are in `stories/lease_clock.rs`.

An independent check dealt ten kinds of fault to 120 holders with TTLs of 2, 3 and 8 s, some of which renewed after 7 s. No lease was lost or ended early in 14 runs.

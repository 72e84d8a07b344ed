# Grace only for the leases that need it

> Area: leases. Status: rejected. Result: Built, and removed because it cost live holders their leases.

This design was built and later [removed](bugs/leases/deferred-grace.md). "Now" and "kept" below describe the time when it was in the product.

## The problem

After a failover the lease clock stopped for 1 s, and for 1 or 3 s when followers fell silent. That is time for live clients to move. But after a blip
the dead fleet's leases waited too, and with them every leadership: the lag was 1.5 s with the leader killed, 2.2 s with it silent, and 3.2 s with two followers silent.

## The options

| Option | Verdict |
|---|---|
| A shorter grace | Not built. etcd's client and the drill's need all of it ([two-cut-off.md](two-cut-off.md)) |
| Extend only the leases last renewed through the silent node | Not built. A fifth of the dead fleet was last renewed there too, so nearly every service would still wait for one. It also adds to the state |
| Extend, in apply, every lease that was being renewed on time | Not built. It goes through all leases just when the cluster is busiest, and needs a new format |
| Owe the stop, and make it only before such a lease would end | Kept |

A holder that renews after a third of its TTL has two thirds left when the fault comes. So the leases that end in the next third of a TTL were abandoned
before it. Stopping later gives a live lease exactly the same time, and by then its holder has usually renewed elsewhere. The choice is the leader's alone and only
ever slows the clock, so P7 and mixed clusters are untouched.

Lag from load still stops the clock at once. While a stop is put off the budget is full and regains nothing, which under lasting overload would cost a lease up to 1.3 s.

## Numbers

Leadership lag in the drill, with 600 instances on four shared cores. Each figure is one run, and none lost a session. The new build also has
[the quicker election](quick-failover.md), whose part is about the change in how long writes paused. The grace was not measured alone.

| Workload | `d0e4c37` | Now | Writes paused, before and now |
|---|---|---|---|
| `failover` | 1.47 s | 0.20 s | 0.30; 0.04 s |
| `bad-link` | 5.30 s | 0.91, 1.09 s | 0.92 s, and the leader stayed for 2.2; 0.35 s |
| `failover-pause` | 2.17 s | 1.70, 2.07 s | 1.01; 0.36 s |
| `two-silent` | 4.78 s | 5.01 s | 0.08; 0.04 s |

The last two wait for the drill's own clients, as below; for `two-silent` that is inferred. With 300 instances of the Go module, which leaves a silent node sooner, the lag was 0.27 s
with the leader killed, 0.54 s with it silent, and 0.21 s with two followers silent. Of 300 unchanged etcd clients, 19 gave up their sessions beside a silent leader, against 24 before.

## What it does not gain

- A holder that dies less than about 5 s before the fault looks alive with a TTL of 8 s. The lag is then as it was. Telling those apart would take a record of closed connections in the log.
- There is one clock. If any lease needs the grace, every lease that ends after it waits too.
- A candidate that watches its predecessor through the silent node learns that it leads only once it moves. In the drill's `failover-pause` the last dead lease
  ended 0.4 s after its earliest moment, and the lag was still 1.7 s. That instance moves about 1.5 s after its next renewal is due.

## What gives less

The stop can come up to 15 s after the fault, and then delays leases that the fault never touched. A recorded check, which expects a lease to be at most 2 s late
if its last renewal came over 2 s after any fault, found one of 3 s alive after 7.2 s. It had been renewed 2.1 s after a partition healed. Its slack is not known.
Three moves of the leadership show the same (grace-2): a lease of 3 s that was granted 2.2 s after the last lasted 5.9 s, against 3.2 s on `d0e4c37`. What is owed adds up
across faults, and a lease counts as touched for 2 s after the trouble, since its slack is not recorded. A debt for each fault and a recorded slack would narrow that.
Neither is in the product, and neither would end it, since one lease that needs the grace stops the clock for all.

The first holder with its TTL to renew after more than two thirds of it gets no grace before that renewal (grace-1). And one node that keeps stalling, or lags while it
sends its clients away, earns 2 s at a time and not 3.

## The lease of 3 s that was alive after 7.2 s

The run's record and node logs were not kept, so this is inferred from the checker's summary and from a reconstruction. The check stands as failed.

The last fault cut every voter off from every other at 148.9 s, and all served again at 155.2 s. The last try to renew the lease ended at 157.3 s. The checker allows
the TTL and 2 s, or 11.75 s more if a fault ended within 2 s of the renewal. This renewal missed that window by 0.1 s.

The reconstruction cuts five voters apart for 5.5 s while holders renew. Then, 2.1 s after all commit again, it grants, renews and abandons a lease of 3 s at each node.
Each range is the five leases of one run. All eight runs shared four cores of an overloaded machine, which lengthens the slack.

| Faults | `d0e4c37` | With deferred grace |
|---|---|---|
| That partition alone | 3.6 to 5.0 s; 4.3 to 5.6 s | 5.6 to 6.8 s; 5.7 to 7.8 s |
| Two voters cut off for 6 s before it | 3.2 to 3.8 s; 3.3 to 4.1 s | 3.2 to 3.7 s; 5.9 to 6.2 s |

- **One partition is enough.** In three of the four new runs, a long lease's time to live showed the clock lose about 2 to 4 s after the renewal. A debt is at most 3 s.
- **The fourth second is probably slack,** which is twice a slow round: one round of 0.6 s gives 3 + 1.2 + 3 = 7.2 s. Leases on the same clock differed by up to 2.1 s
  between nodes. A further election or a stall would also explain it, and the summary cannot tell these apart.
- **No breach of the documented bound is shown, and none is ruled out.** Under one leader it is 1.25 times the TTL and slack, plus 3.05 s and a commit. That is 7.0 s
  with the least slack, and 7.2 s with 0.32 s. Grace is paid from the same budget as other holds, so by the code it cannot pass that bound. The checker's rule is stricter.
- **`d0e4c37` would probably not have done the same.** Its bound is the same, but it stops the clock during and just after the fault, before such a renewal.
  It exceeded the checker's 5 s in one overloaded run of four, and never reached 6 s.

## Holders that always renew late

The first rule took any lease with under a third left for abandoned. But etcd's C++ client renews a second before the end. Of 32 holders that did so with a TTL of 8 s,
a leader paused for 2.2 s lost 3, a follower paused for 1.9 s lost 3, and a leader with a late link lost 5. `d0e4c37` lost none. With mixed TTLs it did not show,
since the shortest lease stops the one clock for all.

| Option | Verdict |
|---|---|
| Mark each lease that was renewed late | Not built. A lease's record would grow, and no first renewal would be covered |
| Give grace to every lease that was never renewed | Not built. One key that is only meant to expire would delay every leadership after a fault |
| Note late renewals by TTL, outside the hashed state | Kept. It costs a comparison for each renewal. One late renewer brings back the old lag for its TTL |

Lateness counts only if it began before the trouble. Otherwise the first client that moved slowly would stop the clock for the last of the dead fleet.

## Wrong guesses

I first owed a new leader's second as a lump. A story showed it added to a stop for lag that used to overlap it. It now accrues as the second passes.

A first test of this used real processes, and on overloaded cores it once held the abandoned lease. The nodes beside it had stalled for 0.6 s while that lease was young, which
earns it the grace; that cause is inferred. The check is now in the simulator, which runs the same apply code.

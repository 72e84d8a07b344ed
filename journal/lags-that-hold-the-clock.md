# Which lags hold the lease clock

> Area: leases. Status: current. Result: A lag holds the clock only from a quarter of the shortest TTL, and a change of source holds it not at all.

## The problem

With 400,000 instances on separate machines, the lease clock fell behind with no fault at all. Dead holders' leaderships would have passed on that much later, and a real death would have found the budget spent.

| Run | The clock lost in each 10 s | Why |
|---|---|---|
| 60 edges, in the ramp | 4 s, and then a steady 2 s, which is the budget's refill | 14 to 34 edges took over 0.5 s for renewals. Any one of them stopped the clock. None took 2 s in the first 22 s |
| 30 edges, calm, with the first fix | Steps of exactly 1 s | Four steps, each within a second of an edge's change of source |

## Lags

A holder survives a delay of its lease's margin plus the budget, whenever the hold begins, as long as it begins within that margin. A lease of 8 s has 5.3 s. The limit of 0.5 s suits the shortest possible TTL, 2 s.

| Option | Verdict |
|---|---|
| No hold for a few nodes, since they lengthen their leases | Lengthening begins after 2 s of slow rounds, and needs one renewal to get through. A lease of 2 s is gone by then |
| Hold only if over a tenth of the nodes lag | Half of them did. And one edge's clients are thousands |
| Each node goes by the TTLs that it has renewed | It does not know the TTL of a holder whose first renewal there is the one that is stuck |
| Log such holds as grace | A dead lease would still get all that is given in the 5 s before it counts as lapsed |
| **A quarter of the shortest TTL of any lease, and at most 2 s** | Chosen. The state counts leases by TTL, and reports say how far behind the slowest node is, in half seconds |

**The cost.** A holder that renews with under a quarter of its TTL left, on a node that has just begun to lag, was protected if it had 0.6 s. It now needs that quarter.
Most clients renew with two thirds left, but etcd's C++ client does not, so [such holders got their cover back](bugs/leases/late-renewer-behind-a-short-lag.md). For 3 s after a node falls silent the old limit holds, since its clients arrive late. One lease of 2 s brings the old limit back for the whole cluster.

The storm model was played once with this rule. No fleet lost a session, and the one without relief for starved relays, which must fail as the real one did, got through. That replay went with the tiers, and the model now plays this rule.

## Changes of source

A node that leaves its source sends an empty report. The source then took the silence for that of a node without clients, which earns a second of grace. An empty report now earns none.

Short silences still cost their length beyond 0.3 s, which was 0.1 to 0.2 s in 10 s. [Putting that grace off](deferred-grace.md) has been tried.

## With both changes

On 60 edges, the clock lost under 0.1 s in 10 through the end of the first ramp and the blip's first 5 s. Leadership lag with the stock start was still 4.1 s with a failover, and 5.9 s without. One run each.

| Guess | Against it |
|---|---|
| The 3 s of grace for twelve killed edges delayed the dead fleet | The count of leases fell between 6 and 9 s, during that grace. `expiry_lag_seconds` counts grace, though lapsed leases get none |
| Dead leases had been lengthened | No renewal was lengthened from 12 s before the blip until 10 s after it |

Within a second of the legal moment, 88% and 93% of the services were led. The rest came over 3 to 5 s, while the worst edges took 2 to 4 s for a renewal or an admission.
So those winners probably learnt late. They were not traced one by one, and the count of leases would not show a few that ended late.

## The other holds

Lengthened leases were meant to replace some of them. None was removed. These verdicts are reasoned, not measured.

| Rule | Why it stays |
|---|---|
| A few nodes lag | As above. It now hardly acts on leases of 8 s |
| Most nodes are 2 s behind, or their front ends N seconds | A renewal that waits behind logins has not reached a round, so nothing is lengthened. Leases of a minute are never lengthened |
| Silence, and a failover | Those clients get no answer in which to hear of a longer TTL |
| The double slack of repeats | It acts from rounds of 0.3 s, and lengthening from 0.75 s. The median edge spent most of that ramp between 0.2 and 0.7 s |

# Write credit must not take an expiry for a flood

> Area: overload. Status: current. Result: A large fleet's windows tolerate more delay, and one slow voter cannot set a rate below what its restart needs.

## The problem

In a failover of 400,000 on edges, 8% of the background puts went unacknowledged, and grants waited 3 to 5 s. The voters' samples showed two causes.

- **Windows collapsed to 10 to 20 KB for 6 to 10 s,** on followers whose apply lagged by 0.2 to 0.5 s. The lag came from the expiry and from renewals, so halving never cured it. Such a window carried 100 puts a second, against a demand of 6,000.
- **The leader's rate fell to its floor of 20 MiB/s,** about half of what that restart writes, while one voter had 4.5 of its 8 cores withheld. Only history's rate can go so low at that size.

## Options

| Option | Verdict |
|---|---|
| Count apply's lag as part of the path | Reasoned. A flood causes that lag too, and would then never be slowed |
| Leave out the share of the lag that expiry took | Reasoned. The lag outlasted the expiry by 6 s, and an edge does not know that share |
| **Tolerate 200 ms for each 100,000 leases, up to 1 s** | Chosen. The budget still bounds what writes put ahead of a renewal. Nothing changes up to 100,000 |
| **Give history's rate the floor that the checkpoints' has:** 200 bytes a second for each lease | Chosen. The slow voter still slows its own writers, and falls behind alone |

**Neither has been run on separate machines yet.**

The price: beside a large fleet, a flood can make other writes wait for up to 1 s before its window shrinks. A voter that lags by more than that [now gets its credit back early](a-slow-voters-writes.md).

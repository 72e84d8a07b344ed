# Replicas and sites: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [An edge's feed at 400,000 instances](../edge-feed.md) | Clients' own keys no longer bring their directories, edges share one walk of history, and a source's messages are bounded. The gains were measured on one machine | current |
| [Edges under overload](../edges-under-load.md) | An edge is judged by a replica's own monitors, takes the source that lags least, and paces an event for all its clients. Ten very unequal edges lose no session in a failover | current |
| [Edges: a mirror of what clients use](../edges.md) | An edge serves the whole API from one ordered link to a voter, and keeps the promises under faults. edge-feed.md has since changed its merging and its costs, and edges-under-load.md its health and its choice of a source | current |
| [Deleting the tiers](../no-tiers.md) | The leader no longer arranges replicas, which removes 1,100 lines. An operator can still have one replica name another | current |
| [How a replica chooses its source](../replica-sources.md) | A replica asks a source whether it is ready before it moves | current |
| [Sites, and a leader that returns](../sites.md) | Voters stand in the order of their sites, and the leader returns to the preferred one | current |
| [Reads without a majority](../stale-reads.md) | A cut-off node answers serializable reads, with their age | current |
| [A replica caught up slowly after a pause, and its client lost a session](../starved-replica-lost-a-session.md) | A replica that has been paused starts again from its first window | current |
| [An edge that runs itself](../tiers.md) | The leader arranged replicas in tiers, until edges replaced them | superseded |

# How a replica chooses its source

> Area: replicas. Status: current. Result: A replica asks a source whether it is ready before it moves.

## The problem

A stress run found three faults with one root: a replica moved blindly, and could learn whether a source was any good only by depending on it.

| Seen | Cause |
|---|---|
| A healthy second-tier replica stalled for 10 s, lost its 30 sessions and fetched 600 MB | It left a working member as soon as a listed source accepted a connection. That source was still fetching a snapshot, and its log then began too late. |
| After a blackout, up to 8 of 8 second-tier replicas stayed on the voters | Since moving was dangerous, only a replica that had known no source at all ever went back. |
| Failover took 0.2 s, or 10 s once its sources had each restarted empty ten times | An empty replica takes a new id. Every id was kept, and tried for 0.5 s. Voters kept 26 metric series for each. |

## Options

| Option | Outcome |
|---|---|
| Refuse peer connections until ready | A recovering node needs its peer port, and it says nothing of a source that was ready and is not now. |
| Go back on a timer | Every try at a bad source stalls clients for 2 s. The leader's replicas did this every 10 s. |
| Confirm a read through the candidate | Needs no new field. But a node that is fetching a snapshot relays reads too. |
| Copy from both until the new one has proved itself | Doubles the traffic, and a candidate's offer of a snapshot must be told from the source's. |
| **Ask the candidate, and move only on a good answer** | Chosen. One small message a heartbeat, only from replicas that are out of place. |

The question is a pull after an index that no log reaches, so a node of format 1 answers it without sending entries. Such a node cannot say that it is not ready, and counts as ready if it knows a leader. Counting it as never ready would have put every tier on the voters for the length of an upgrade.

One ranking now covers what were three rules: the stand-in at the start, the leader as a last resort, and the return to a tier.

## What went wrong on the way

Going back invites loops, which the old rule had avoided by never doing so. So each feed names the nodes that it came through. That was not enough: three replicas that list each other in a ring all asked in the same heartbeat, all moved, fell back, rested for the same 10 s and did it again, for ever. The rest is now random, and such a ring settles.

A replica that is not serving does not look to the members when its source says that it is not ready. After a blackout the members are always ready first, and would draw every tier just before the storm.

## Forgetting

The sources that a replica prefers are those that it has links to now. A peer's metric series live as long as a link or a dialler holds them, so a member's outlast its outages and a replica's go with it. A replica's counters therefore restart from zero when it reconnects, which Prometheus takes as a reset.

# Deleting the tiers

> Area: replicas. Status: current. Result: The leader no longer arranges replicas, which removes 1,100 lines. An operator can still have one replica name another.

[Tiers](tiers.md) let 100 full replicas share four followers, and [starved ones](starved-replicas.md) then needed swaps, triage and early flight from relays. They never carried 400,000 instances. Sixty edges have.

| Part | Verdict |
|---|---|
| Places, swaps of slow relays, a machine's transit delay, dials to relays | Deleted |
| Triage of guests on a full link | Deleted. It existed so that tiers could form again |
| Leaving a source that is dead, deaf, slow or in a loop | Kept. Any replica needs that |
| Preferring a source in one's own site | Now a rank of the replica's own. The leader used to do it |
| A replica that names another | Kept. The manual of 0.5.0 offers it, an upgrade passes through it, and it is now the only way to spare a link between sites |

**What it costs.** Replicas choose followers at random, so those may feed unequal numbers. A cluster with over about four replicas for each follower sends more than before, and should move to edges.

**Upgrades.** A new replica asks for no place, and an old one that is given none goes on with the source that it has. New nodes still feed and relay for old ones.

**The storm model** had restated the tiers. It now leaves the feed out, as if its nodes were edges that apply every write. So it no longer reproduces the collapse behind starved relays, and that test is gone.

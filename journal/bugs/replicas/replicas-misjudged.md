# Replicas kept slow sources, hid slow links, and made overload worse

> Area: replicas. Status: current. Result: A replica leaves a source on which it gains no ground.

**Found** by the leases tester's scripts: leases-2, leases-8, and the two loops of K26.

| How it showed | Cause | Fix |
|---|---|---|
| A replica stayed out of service behind a source that fed it too slowly | Any trickle counted as catching up | It leaves when a committed entry takes 2 s to come and it gains no ground, and shuns that source for a doubling time |
| A replica behind a late link kept its clients until they lost their sessions | Only apply and the front end counted as lag. A quiet shard forgot its slack, so each renewal took two rounds | The time of its own reads counts as lag, and is the least that a round of renewals expects |
| Equally slow replicas sent their sessions to each other | Those that lagged in bursts, or too far to serve, counted as healthy, and the last to recover as few | Any lag in the last 2 s counts towards the quarter that means load, and a replica's lag under load is not held against it later |
| Idle replicas cut another node's writes to a third | Credit was divided by all nodes | A node that writes much shares only with those that do |

**Cost.** A replica whose own link is too narrow tries each follower once before it stays. While nodes begin to write much, the shares can add up to twice the budget for half a second. Behind a relay of an older release, shares are equal as before.

**Tests.** The last four in `stories/tiers.rs`, and `replicas_that_write_little_take_no_credit_from_those_that_write_much` in `stories/grants.rs`.

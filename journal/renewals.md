# Renewals: in the leader's memory, or in the log

> Area: leases. Status: current. Result: Renewals and the lease clock are in the log, so an election restarts no TTL.

## The problem

The fleet renews 15,000 leases a second, and 80,000 in a storm. No renewal can have a log entry of
its own. And after a blip, 800 leaderships pass on only when the dead holders' leases end, so
anything that delays expiry delays every service, even if the leader dies at that moment.

## The two designs

In both, each node batches its renewals, and the front end is the same.

**(a) In the leader's memory.** The leader acknowledges a batch after a quorum round that began after
the batch arrived, and logs nothing. It decides expiry, and logs revocations that count only in its
own term. A new leader has seen no renewals, so it restarts every TTL.

**(b) In ticks.** Batches go into the log, and every entry carries how far the leader's clock has
moved. Expiry is a function of the log. The price is an fsync in each renewal's path.

Commit `8e5cbfc` adds (a) beside (b), chosen by `TIDEWATER_RENEWALS=memory`. It leaves out what (a)
would also need to ship and what these workloads do not touch: checkpoints of long leases, the time
left in `LeaseTimeToLive`, waiting for a node that lags, and relaying for replicas.

## Numbers

One binary, the same seed, five nodes of three cores, 6,000 instances starting over 8 s, TTL 8 s. The
machine was shared with builds, and these are single runs: differences of a quarter in latency or CPU
are within its noise.

```sh
tidewater drill blip failover renewal-storm --instances 6000 --generators 12 --data-keys 10000 \
  --warm-up 4 --ramp 8 --duration 12 --give-up 15 --seed 1
```

| | (a) memory | (b) ticks |
|---|---|---|
| `blip`: leadership lag | 0.21 s | 0.19 s |
| `blip`: renewal p99 | 31 ms | 39 ms |
| `blip`: ready p50, p99 | 29 ms, 126 ms | 38 ms, 151 ms |
| `blip`: cores, all nodes | 8.8 | 8.5 |
| **`failover`: leadership lag (target 3 s)** | **6.77 s** | **1.50 s** |
| `failover`: writes resume | 0.31 s | 0.31 s |
| `renewal-storm`: renewal p99 | 86 ms | 67 ms |
| `renewal-storm`: cores, all nodes | 2.4 | 2.6 |
| Checks failed, sessions lost | none | none |

## Why (b) ships

Only one row differs by more than the noise, and it is not a matter of tuning. The leader died 6 s
into the dead fleet's 8 s, and (a) started those 8 s again. With (b) the clock stood still for the
election and a second of grace.

I expected (a) to win the storm, having no fsync. It did not: a renewal waits up to 15 ms for its
batch in either design, and under background writes its batch shares an fsync that was happening
anyway. A disk with a slow fsync would favour (a); that was not measured.

(a) is also harder to get right. Its decision to expire has to be tied to a term, because proposals
otherwise survive a change of leader, and a paused leader would wake and revoke live leases. It needs
its own requests, retries and table beside the log's, 350 lines here before the parts left out. In
(b) a renewal is just a write.

## Who waits for a renewal

A shard spaced its rounds of renewals 15 ms apart, whoever asked. A client that renews once and waits,
in a loop, therefore took 16.0 ms a call, while at 4,000 instances nearly half of all proposals were
renewals that nobody was waiting for. Now a stream's first renewal, or one that follows its last answer
at once, leaves without delay: 0.73 ms through the JSON gateway on one node. Periodic ones wait up to
30 ms. `renewal-storm` did not move (158 and 155 ms, one run each).

## Who sets the slack

The slack followed the age of any acknowledgement when it came to be written. So a client that stopped reading for
3 s gave its whole shard 5 s of slack: on the release, a neighbour's 2 s lease lasted 7.06 s. Now only rounds are
timed. I first timed a round only after its handlers had run, to include the shard's queue. But a handler with a
stale answer renews again at once, and so got the old slack and needed a third round. With syncs of 700 ms that
cost 20 sessions in `TestSlowDisksCostNoElectionAndNoSession`. A round is now timed both before and after.

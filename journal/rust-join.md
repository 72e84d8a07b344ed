# `join` in the Rust client

> Area: clients. Status: current. Result: One call starts an instance, and all its watches share a stream.

## The problem

A service made 27 round trips before it was ready. Each view, grant and registration had a stream of its own, and each
view confirmed itself: 20 views made 6 linearizable reads a second, which is 240,000 for the fleet. The design is the one
in [go-module.md](go-module.md). This is where Rust departs from it, and why. Nothing here was timed: the counts are from
tests that hold every reply back at a proxy.

| | Before | With `join` |
|---|---|---|
| Round trips until ready, with 3 keys, 20 ranges and an election | 27 (the stock start) | 2, and a third that is not waited for |
| Watch streams | 24 | 1 |
| Reads in each confirmation | 20 | 1 |

## Choices

| Choice | Instead of | Why |
|---|---|---|
| The shared stream lies beneath `Watch` | A second engine for instances | Grants, registrations and waiters follow their keys with the code that the fault test already drives. The price: after a lost session each key is put again by itself, not all in one transaction |
| A lone `View` is still pulled by its owner | Every view on a background task | The task merges changes, so `elect --observe` would skip more leaders than it does. Both kinds share one `Mirror` |
| Readers copy the keys that changed | `Arc` snapshots | `entries()` returns a `BTreeMap`, so a held snapshot would cost a whole copy for each event |
| `leave` stops renewing, and revokes when the last grant is dropped | A registry of running work | Ownership already says when work has stopped, and a grant that is never dropped costs one TTL at most |
| A joined instance learns nodes; other clients only when asked | All clients | A program that names one node on purpose would have started to leave it |
| The health check on dialling stays | Waiting for the settings alone | It leaves with the preface, so it costs no round trip more, and it keeps clients off a node that is catching up |
| `NodeListRequest`, a twin of `MemberListRequest` | A new field in it | That breaks every struct literal. Our own test had one |
| Replicas name their client URLs in the peer greeting | Publishing them through the log | Nothing new enters the log, and a dead replica goes with its link. The price: a node knows only the replicas that dial it, and a listed one may still be catching up |

## A trap

etcd drops a request for progress while any watch on the stream starts beyond its revision. A watch on our own key does,
on an idle store, so the other views would have gone stale for good. Watches on a shared stream start one revision early
and drop what they have seen. The Go module met this first.

Checking health while in a node's line invites being sent away, and a hint binds one node only. With 40,000 instances of the
Go module after an outage, each went round all five nodes. This client had the same loop, by reading. For a minute after a
refusal or a failed round of dials it probes with the health service's Watch, which keeps its place. That is not measured at scale.

## Not done

A node that refuses work is left before the next has answered; only a silent one is left make-before-break. A view file from
before a restore is replaced at the first contact but not named in the log, since a restore raises the revision.

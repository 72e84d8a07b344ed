# One interface between the handlers and the node

> Area: serving. Status: current. Result: The data path uses `Backend`, which assumes neither a whole state nor leases, and calls that need a full node pass one dispatch.

**Problem.** An edge is to serve the whole API with no disk, log or leases. It mirrors the ranges that its clients follow,
and passes the rest to the voters. But 58 of the server's 162 files used `Node`, through about 70 methods, and any handler
could assume that the state was whole.

## Options

| Option | Verdict |
|---|---|
| A trait with each of `Node`'s methods | An edge would stub half of them, and `read` would still promise a whole state |
| An interface of requests: `range`, `put`, `watch` | An edge would write the list cache, the hub, long replies and the checks of rights again. Those are most of the front end |
| Make the front end generic over the backend | Every type from `Shard` to `Call` gains a parameter, and the crate is compiled twice. It would save a few indirect calls for each request |
| **The same `State` and `History` types, perhaps partial, behind a `dyn` trait that says what they lack** | Chosen |

So an edge keeps a `State` and a `History` in memory, and the handlers, the hub and the rounds run on them unchanged. Three
methods say what is missing: `read_elsewhere`, `follow` and `whole`. A node answers `None`, `None` and itself.

A future from the trait is boxed, so it is made once for each round. The exception is `may_renew`, with authentication on.
Otherwise a call pays only for indirect calls.

## What an edge must do

This was the plan. [edges.md](edges.md) says what was built.

| Method | Duty | Trap |
|---|---|---|
| `state`, `try_state`, `auth` | Hold the mirrored keys, and all access rules, limits, alarms, skipped revisions and the lease clock | Rules travel in order with the changes, and are published first. Tokens expire by the lease clock |
| `history`, `add_change_listener` | Append whole revisions of one ordered feed, and move the head over those that touch no mirrored range | A head that stands still starves progress notices and confirmations |
| `confirm` | Ask a voter for its revision after the call, and wait until the feed has passed it | The rules and the clock have no revision, so the answer must come through the feed itself |
| `read_elsewhere` | Pass on any read of a range that is not mirrored, or of a revision before its mirror began. It may start a mirror, since a list is usually followed by a watch | After `None` the handler still waits for a confirmation, and perhaps a worker. So a mirror must linger. A full node also runs the check of `api/lapsed.rs`, so pass on reads that bound the create revision |
| `follow` | Mirror the range, with its changes from `start`. Keep it while the result lives | Never say "compacted" for what is merely missing. An error ends the stream, and the client moves. The hub may have passed `start`, and then reads the history |
| `half_retention` | Relay the voters' figure | |
| `load` | Nothing, since its values are in memory | |
| `propose` | Send the round upstream, in order, with each command's caller. Resolve once the feed has passed its revision | After a broken link the outcome is a time-out, never a refusal. `Applied` must carry replies that a full node has built |
| `write_clock`, `credit` | Count its own pauses, and take a share of the leader's credit | `Patience::since` must be sent as an age |
| `may_renew`, `lease_terms`, `chosen_grant` | Ask a full node | `lease_terms` must come from a state that has the round just applied. Gather `may_renew` into batches |
| `health`, `staleness`, `excess_staleness` | Serve only while its feed is confirmed | The front end ends every stream when `serving` falls, which is what keeps withdrawn rights withdrawn |
| `delays`, `network_queue` | Time its trips to its source | They set the slack of leases and the hold of events |
| `report`, `topology` | Pass its load on, and fetch the others' | An edge that reports no clients earns them no grace when it dies |
| `whole` | Relay the calls of `api/full_node.rs`, on the caller's behalf. Answer Status itself | A relayed Lock must be cancelled upstream when its client goes. A grant that then waits for a slow client is not checked again, as it is on a node |

`run.rs` still starts a node, and has the tasks that only a node needs: the memory limit, the freeze guard and the hand-over.
An edge needs a second entry beside it.

## Placement

The handler of renewals also decided evacuation, rebalancing and changes of line. That is now `front/connection/placement.rs`,
with the same rules.

**Test.** `backend/tests.rs` runs the front end over a backend that lacks one key and is no full node. It shows that each seam is
reached. It cannot show that a partial `State` is enough for the handlers, since it borrows a whole one.

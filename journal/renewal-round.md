# The round of renewals, written once

> Area: leases. Status: current. Result: `flow::renewals` has the round without I/O, and a renewal needs no channel or future of its own.

**Problem.** The server, the simulator and the storm model each chose which leases to log, with which slack, and how to judge a
look-up. So the simulator's proof of P7 was about a copy. In the server each renewal also had a one-shot channel, a slot in a
`FuturesOrdered`, and a waker that woke another.

**Design.** `Round` takes the leases, and gives the entries to propose, the leases to look up, and an answer for each. The
server's batcher shares one outcome among all of a round's places. A stream keeps a queue of places, and waits for the first.

| What had to stay | How |
|---|---|
| A renewal that is given up before its round starts is not logged | Dropping a place empties it |
| A client that reads nothing has nothing renewed | A stream joins rounds only once its way out is clear |
| An answer is written only while it is fresh | The handler still checks just before it writes, and otherwise starts all of them over |
| A forbidden lease ends the stream after the answers before it | The error takes that renewal's place in the queue |
| Look-ups that fail share the next round | They all rejoin when the first reaches the front |

With authentication on, each renewal still has a future for the check of its rights.

| Shard CPU for a renewal, three runs side by side on a busy machine | Before | After |
|---|---|---|
| 1,000 connections, each with one lease, four times a second | 50.7 to 52.9 µs | 46.5 to 48.5 µs |
| 4 connections, each with 2,000 | 2.18 to 2.41 µs | 1.81 to 1.90 µs |

The later build also has [the backend's interface](backend-interface.md), which so costs less than this saves.

**Not done.** The answer is still written by the connection's task, and not by the shard. Puts are unchanged.

**The storm model keeps its own copy** ([patch](patches/storm-on-the-shared-round.patch)). On the shared round, starved relays without relief
let the fleet start after all, with a ready p99 of 61 s, where the real runs never finished. The model plans each repeat apart, even within one
round, and the server plans each lease once. That is the likely cause, so its costs would have to be fitted again.

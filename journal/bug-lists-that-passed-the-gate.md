# Some long lists still all began at once

**Found by** the check of [the gate on long lists](bug-lists-finished-for-nobody.md), from reading. Each case has now been shown on a real node.

## A client that reads slowly

One client that read 10 MB a second kept 100 lists of 1 MB under way, with deadlines of 3 s. It got none in 15 s.

**Cause.** A reply that waits for its client gives its place at the gate up, so that slow readers hold nobody back. All of that client's lists then shared its one connection.

**Fix.** While four long replies share a connection, another begins only when the connection has nothing waiting to leave. Streams that are paused by their own
windows leave it idle, so they hold up no other client of a proxy. The rest wait in order, and are refused at half of their time. That client now gets 112 lists, as many as with four under way.

**Cost.** On a connection that is backed up, a list waits for earlier ones where it used to share with them.

**Test.** `TestBackedUpConnectionCarriesFewListsAtATime`.

## Long reads in a transaction that writes

**Cause.** A write cannot be refused once it is proposed, so all were committed at once, and their replies were made after their callers had left.

**Fix.** One with a read that would need a worker takes a turn before it is proposed. These have a gate of their own, or a stall of commits would hold up serializable reads.

**Cost.** Such a write can be refused with a hint. A transaction that writes and has ranges takes one more look at the state.

**Test.** `TestWritesWithLongListsWaitForAWorkerBeforeTheyAreProposed`.

## What is left

The reply to a write does not wait for the link: its size is known only once it can no longer be refused.

A full link beyond a proxy looks like slow readers, each on a connection of its own. In `tests/known-bugs/load/full_link_beyond_a_proxy.py`, 100 clients get no list in 15 s.

**Tried, and not kept.** Once replies had been abandoned, one that waited for its client kept its place. Those 100 clients then got 91 lists. But slow clients
behind a proxy then [held the others up](bug-slow-path-starved-lists.md). Beside 20 on a link of 200 kB/s, 40 new clients with the same address had 14 lists time out, and waited
for up to 2.9 s where they had waited for 4 ms. Until a new connection's reply is under way, the node cannot tell which side of the slow link it is on.

# Some long lists still all began at once

> Area: overload. Status: current. Result: While four long replies share a connection, another begins only when the connection has nothing waiting to leave.

**Found by** the check of [the gate on long lists](lists-finished-for-nobody.md), from reading. Each case has now been shown on a real node.

## A client that reads slowly

One client that read 10 MB a second kept 100 lists of 1 MB under way, with deadlines of 3 s. It got none in 15 s.

**Cause.** A reply that waits for its client gives its place at the gate up, so that slow readers hold nobody back. All of that client's lists then shared its one connection.

**Fix.** While four long replies share a connection, another begins only when the connection has nothing waiting to leave. Streams that are paused by their own
windows leave it idle, so they hold up no other client of a proxy. The rest wait in order, and are refused at half of their time. That client now gets 112 lists, as many as with four under way.

**Cost.** On a connection that is backed up, a list waits for earlier ones where it used to share with them.

**Test.** `TestBackedUpConnectionCarriesFewListsAtATime`.

## Long reads in a transaction that writes

**Cause.** A write cannot be refused once it is proposed, so all were committed at once, and their replies were made after their callers had left.

**Tried, and undone.** One with a read that would need a worker took a turn before it was proposed, at a gate of its own. A test of that on real nodes found two outages that were worse:

- a tenant that slept for its write rate held every place, and another caller got 1 such transaction done in 15 s, against 140 (0.4/fix14-1);
- with syncs of 0.7 s the gate shrank to its least, and 87% were refused beside idle workers (0.4/fix14-2).

A place must be held through the commit, so the gate measures commits and not workers.

## What is left

The reply to a write does not wait for the link: its size is known only once it can no longer be refused.

A full link beyond a proxy looks like slow readers, each on a connection of its own. In `tests/known-bugs/load/full_link_beyond_a_proxy.py`, 100 clients get no list in 15 s.

**Tried, and not kept.** Once replies had been abandoned, one that waited for its client kept its place. Those 100 clients then got 91 lists. But slow clients
behind a proxy then [held the others up](slow-path-starved-lists.md). Beside 20 on a link of 200 kB/s, 40 new clients with the same address had 14 lists time out, and waited
for up to 2.9 s where they had waited for 4 ms. Until a new connection's reply is under way, the node cannot tell which side of the slow link it is on.

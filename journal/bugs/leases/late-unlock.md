# An Unlock that landed late ended the next tenure

> Area: leases. Status: current. Result: Each tenure has a key of its own.

**Found by** the recorded check of the core: core-11.

A client's Unlock timed out on a follower that was cut off. It unlocked on another node, and locked again with the same lease. When
the link healed the follower delivered the old Unlock, and a second client got the lock while the first still held it.

A lease has the same key in every tenure, and Unlock was a plain deletion. It now deletes the key only at the mod revision that its
node has seen, and tries again only while the call is open.

Cost: none on a node that has seen the key's last write; one more commit on a node that has not. Unlock needs the right to read the
key, as the manual has always said.

**Left:** a request that is delayed on its way to the node cannot be told from a new one. Nor can a client's own plain delete, as in
etcd's `Mutex.Unlock`.

**Test:** `TestUnlockThatLandsLateSparesTheNextTenure`.

## Its twins: front-22 and front-23

A tester of that fix found two more. Resign had the same race, since a repeated Campaign keeps its key's create revision; it now
shares Unlock's code. And a node that had not yet heard of its client's giving up tried the Unlock again, against the next tenure. It
now tries again only in the call's first second, as does a Campaign that finds its value changed. Refusing every other tenure was not
possible: a node that lags sees an earlier one, and would report a lock as released that was not.

Cost: where a commit takes over a second, an Unlock on a node that lags times out, and must be repeated.

**Test:** `TestReleaseThatLandsLateSparesTheNextTenureThoughItsCallIsOpen`.

## That fix failed a healthy Campaign: core-43

**Found by** the recorded check of the core. A Campaign was given up and repeated under one lease during a failover. Both puts
landed after the election, so the repeat found its key changed, more than a second after it began, and timed out while its key led.

The limit of a second is there so that a call whose client has gone cannot replace a later value. It was applied to two cases that
replace nothing. A key that already has the call's value now counts as put, and a key that has gone is created at any time.
The tester proposed to go on whenever the key's last write is the call's own. That is unsafe, since a late put rewrites the key
too, and would then replace a Proclaim.

Cost: the reply to such a put carries the key's value. **Left:** a Campaign that is over a second late and finds *another* value
times out, and must be repeated. It cannot tell an earlier call's value from a later one's.

**Test:** `TestCampaignThatLandsLateWinsIfItUndoesNothing`.

## A call that joined the line again: core-46

**Found by** the recorded check of the core. A waiter whose key another call had withdrawn joins the line again (K14). On a node
that lagged, it did so after its client had given up, won by a third call and proclaimed: it replaced that value. A Lock call took
a lock that had since been released, and left it held.

Joining again began both guards afresh. It now replaces no value. It also creates the key only while some key that was ahead of
the withdrawn one is still there, which the put checks as it is applied. Until that key goes, the client cannot have won, so this
needs no timing.

Cost: if everybody ahead leaves within the one commit after the withdrawal, the call fails with Aborted, and must be repeated.
On etcd it always fails.

**Test:** `TestWaiterOnALaggingNodeDoesNotRetakeALockThatWasReleased`.

# An Unlock that landed late ended the next tenure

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

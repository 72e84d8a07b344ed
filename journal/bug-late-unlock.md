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

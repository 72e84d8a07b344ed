# A replica caught up slowly after a pause, and its client lost a session

> Area: replicas. Status: current. Result: A replica that has been paused starts again from its first window.

**Found by** `TestExpiryResumesWhenMostNodesAreNoLongerInTrouble`, which failed now and then: `die` on `20fdc373`, and `leave` on `f6486443`. The test is unchanged.

**How it showed.** A replica that ran for 0.1 s in every 1.3 s took up to five such turns to answer a renewal, and its client gave up. With eight such clusters on four cores for 20 s, 2 of 16 lost a session on `f6486443`. `bc9ab468` lost none of 16, but 13 of its renewals took three turns.

**Cause.** A source drops the feed of a replica that has not pulled for 1 s. The next feed begins with a 64th of the window. The replica still reckoned with the whole window, and acknowledges early only when a quarter of that has come. So each doubling of the window waited for a heartbeat, which was the replica's whole turn.

**Fix.** A replica that has not pulled for half that time, by the clock that counts its pauses, reckons with the first window again. If the feed did not lapse, that costs a few more pulls.

**Tried first.** Pulling at once after a pause changed nothing, since the replica already did.

**Test.** `a_replica_whose_feed_lapsed_in_a_pause_catches_up_within_a_heartbeat`, in the consensus stories.

With the fix, 24 such clusters lost no session, and answered every renewal in the first turn.

## What that fix missed

A tester found that after a pause of 1.2 to 1.7 s under heavy writes, a replica still took 0.2 to 0.4 s to answer a read, in steps of one heartbeat. It had pulled, and gone back to the first window, before it read what the lapsed feed had left in its socket. Those entries enlarged its window again, and the source's stayed small.

The replica now also goes back to the first window whenever a message does not follow the one before it, which is how a new feed shows. `entries_of_a_lapsed_feed_do_not_slow_the_next_feed` fails without that.

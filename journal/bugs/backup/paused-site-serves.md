# A paused site served when it resumed after a takeover

> Area: backup. Status: current. Result: After a gap of 2 s in its own running, the driver queues its clients' new reads and writes for 0.5 s.

**Found by** a tester's script (`0.4/takeover-5`). Three of five voters were paused, and the other two took over. The three resumed, gave stale linearizable reads, and sometimes acknowledged puts, until they exited.

**Cause.** Only a node without a leader held back for a stranger, and a paused site keeps its leader. A node also went on serving while it checked a successor's call.

**Fix.** After a gap of 2 s in its own running, the driver queues its clients' new reads and writes for 0.5 s. It goes on doing so, for up to 3 s, while a stranger has yet to say what it is. It also queues them while it checks a claim to have superseded it.

Dropping consensus messages, as at a start, was weighed. That would cost an election after each pause. Calling the node unfit to serve would send its clients away.

**Cost.** Half a second more for calls on a node that has stood still for 2 s. A healthy node takes one more uncontended lock for each batch and each round.

**Left.** A site that hears nothing of its successor in that half second serves until it does. No wait closes that: a majority that is cut off from the others must serve, and sees exactly the same. A write that was proposed before the pause can still be acknowledged after it, and is lost like any that only the lost members had.

**Tests.** `TestPausedSiteServesNothingWhenItResumesAfterATakeover`, and `after_a_long_pause_clients_wait_until_no_stranger_is_suspect`.

# A mute watch kept Rust and Go views stale for 75 s

> Area: clients. Status: current. Result: A silence counts from the question.

**Found by** the [shared scenarios](../../client-specification.md) (0.4/J20).

**Cause.** Without a proxy that shows itself, a stream got 30 s to answer. Its silence counted only from when it was given up, so the list came after a second stream's 45 s.

**Fix.** A silence counts from the question. A view's request for progress waits only for the stale limit, and at least 10 s. That request follows a read that was answered, so the node is not merely slow. The list now comes after about 15 s.

Go cannot see a stream's bytes before a message is whole. So it keeps the 30 s if the connection has brought over 16 KiB meanwhile.

**Cost.** A node that answers reads and sends a watch nothing for 10 s has its views listed again, as Java's and Python's are sooner. That was not measured with a fleet.

**Test.** `watch that brings nothing, and no sign of a proxy`.

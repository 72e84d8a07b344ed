# After a full heap, a Java instance stayed unlisted or stale for good

**Found by** a test in which ten requests failed with `OutOfMemoryError` (0.4/clients5-3). 7 of 12 services had not recovered 20 s later.

**Cause.** Renewals, reads and confirmations are chains of steps. A step that threw was logged and dropped, and nothing began its chain again. gRPC's shared network threads also die of that error, and are not replaced.

**Fix.** A failed step sets a flag, which takes no memory. Within a second every piece of lasting work begins afresh: the connection, the watches, renewals, views, registrations and waits. Sessions, grants and places in queues are kept. A worker joins again.
A scope whose ending failed half-way is ended first, and a restart that fails is repeated. The client's own thread is replaced if it dies. After a failure, each connection gets a network thread of its own.

Closing the client was weighed: the instance would have stayed unlisted, only with an error. So was a soft reference to notice a full heap, which some JVM settings clear all the time.

**Left, with no fix.** The JVM never initialises a class again once that has failed. The runs logged `Could not initialize class` for one of Netty's, and the client cannot work without whichever class is hit. A step that fails between a wait's end and its result can also leave that caller waiting.
In the same script, 1 of 60 services did not recover before connections got their own threads. Its log was not kept.

**Cost.** A timer each second. After a failure, one new connection and one list of each view.

**Tests.** `RecoveryTest` drops every waiting step and plants the error. No test kills a thread.

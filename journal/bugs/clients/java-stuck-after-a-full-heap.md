# After a full heap, a Java instance stayed unlisted or stale for good

> Area: clients. Status: current. Result: A failed step sets a flag, which takes no memory.

**Found by** a test in which ten requests failed with `OutOfMemoryError` (0.4/clients5-3). 7 of 12 services had not recovered 20 s later.

**Cause.** Renewals, reads and confirmations are chains of steps. A step that threw was logged and dropped, and nothing began its chain again. gRPC's shared network threads also die of that error, and are not replaced.

**Fix.** A failed step sets a flag, which takes no memory. Within a second every piece of lasting work begins afresh: the connection, the watches, renewals, views, registrations and waits. Sessions, grants and places in queues are kept. A worker joins again.
A scope whose ending failed half-way is ended first, and a restart that fails is repeated. The client's own thread is replaced if it dies. After a failure, each connection gets a network thread of its own.

Closing the client was weighed: the instance would have stayed unlisted, only with an error. So was a soft reference to notice a full heap, which some JVM settings clear all the time.

**Left, with no fix.** The JVM never initialises a class again once that has failed. The runs logged `Could not initialize class` for one of Netty's, and the client cannot work without whichever class is hit.
In the same script, 1 of 60 services did not recover before connections got their own threads. Its log was not kept.

**Cost.** A timer each second. After a failure, one new connection and one list of each view.

**Tests.** `RecoveryTest` drops every waiting step and plants the error. No test kills a thread.

## Callers that were left waiting

**How it showed.** 32 threads took and released locks while the heap filled 15 times. In 4 of 6 JVMs, 17 threads in all never got a lock again. Which of the gaps below hit them was not traced.

| Gap | Fix | Test in `RecoveryTest` |
|---|---|---|
| A wait ended before it gave its result | It ends afterwards, so it begins afresh if that step fails | `waitWhoseResultWasLostGivesItAgain` |
| A call's first step failed | The call fails | `callWhoseFirstStepFailedEnds` |
| The caller had no memory to wait, and its lock was granted to nobody | It gives the call up in a way that takes none | `callerWithNoMemoryToWaitGivesItsCallUp` |
| Nothing began a key's deletion again | It is repeated after a failure | None |

**It is not cured.** With these, 2 threads were stuck in 1 of 6 JVMs, whose instance was also unlisted. Any step can fail at any allocation, and a future or gRPC can catch the error before the client sees it. No class failed to initialise in these runs, and no cure for that was tried: the program's own threads can spoil a class of the JDK's in the same way.

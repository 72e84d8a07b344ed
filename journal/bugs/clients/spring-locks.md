# Spring's locks hung, or had two holders

> Area: clients. Status: current. Result: `Loop` caps every delay at a quarter of that.

**Found by** the tests of the Spring Boot starter as real applications.

## The client's thread slept for good (`0.4/java-1`)

With 16 threads in `lock()`, everything stopped after 18,000 to 414,000 locks, renewals too.

**Cause.** `lock()` sets a timer of `Long.MAX_VALUE` nanoseconds. Java 17's executor compares times by subtraction. A step that was dated just before that timer, and queued just after it, overflowed and sorted behind it.

**Fix.** `Loop` caps every delay at a quarter of that. `LoopTest` forces the order: it takes a dated step out of the queue, sets the timer, and puts the step back.

## A clean shutdown passed a held lock on (`0.4/java-2`)

Spring let a job of 10 s finish, and a second application ran it meanwhile.

**Cause.** Spring closes the registry and the client before an executor that was made earlier, and the registry revoked its session whatever was held.

**Fix.** While a live thread holds a lock, the registry keeps its session and postpones the client's closing. It first waits 2 s, so that a holder that was just interrupted can unlock before the JVM exits.

| Weighed and rejected | Fault |
|---|---|
| Wait a TTL, and then let the lease expire | Users of `Lock` never ask whether they still hold it, so a longer job would still overlap |
| Wait in `close` without a limit | The executor that would interrupt the holder may be closed only afterwards |

**Cost.** A shutdown with a held lock takes 2 s longer. If the JVM exits under the holder, the lock stays taken for up to a TTL.

## Two leaders for 8 s (`0.4/java-3`)

**Cause.** `LockRegistryLeaderInitiator` unlocks before it announces the loss, and in an outage `unlock` waited a TTL for the release.

**Fix.** `unlock` does not wait for the release of a grant that has ended. A leader that yields during a cut had the same delay, so `Grant.close` now waits only until the session would fall into doubt.

**Not cured.** When a leader yields by choice, Spring still unlocks first, so its successor can be told a moment sooner than it is.

**Tests.** `StarterTest` has `lockOutlastsItsApplicationsShutdownUntilItIsUnlocked`, `shutdownFreesTheLockOfAThreadThatDied`, `leaderThatIsCutOffIsToldBeforeItsLockPassesOn` and `unlockInAnOutageReturnsBeforeTheLockPassesOn`.

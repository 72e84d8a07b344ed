# A Java snapshot's age left out a suspend

> Area: clients. Status: current. Result: A snapshot reads the clock that counts a suspend.

**Found by** reading [the fix for grants](grants-after-suspend-or-fork.md).

**How it showed.** After the machine woke, a snapshot was as young as before it slept, and not stale.

**Cause.** The JVM's clock stops in a suspend. The client adds the difference from `/proc/uptime`, but read that file only to judge a lease. A client with only views never did.

**Fix.** A snapshot reads it too. The other three clients have a clock that counts a suspend.

**Cost.** Two system calls and a lock in each `snapshot()`, as in `isHeld()`.

**Test.** `SuspendTest.aSnapshotsAgeCountsASuspend`, which moves the uptime. No machine was suspended.

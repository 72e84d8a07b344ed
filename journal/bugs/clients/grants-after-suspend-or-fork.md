# A grant said that it was held after a suspend or a fork

> Area: clients. Status: current. Result: The client's clock adds the greatest lead that `/proc/uptime` has shown over `nanoTime`, and reads it whenever a grant or a session is judged.

**Found by** a reading of the manual's caveats (`0.4/M9`), and by the tests of the Python package as real processes (`0.4/python-15`).

## Java and a suspend

`isHeld()` stayed true after the machine woke, though the lock had passed on. `System.nanoTime` stops in a suspend, and Java 17 cannot ask for `CLOCK_BOOTTIME`.

**Fix.** The client's clock adds the greatest lead that `/proc/uptime` has shown over `nanoTime`, and reads it whenever a grant or a session is judged. A grant's timer looks every second.

The wall clock would need no file, but a step of it at boot would end sound grants across a fleet.

**Cost.** Each `isHeld()` reads that file under one lock. It was not measured.

**Not cured.** Other systems have no such file. A view does not read it for each snapshot, so its age may leave a suspend out.

**Test.** `SuspendTest` moves the uptime on by a TTL. No machine was really suspended.

## Python and a fork

A child's copy of a grant was held beside the next holder's, since it never hears of the parent's release. A child that dropped its inherited client also made the parent deaf: collecting a `StreamWriter` takes its socket out of the epoll set that both share.

**Fix.** A grant is held, and a connection closed, only in the process that made it. Keeping the inherited objects alive instead would not cover the child's exit.

**Test.** `test_a_forked_child_holds_no_grant_and_spares_its_parents_connections`.

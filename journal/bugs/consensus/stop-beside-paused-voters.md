# A stop beside paused voters took 20 s, and blamed the disk

> Area: consensus. Status: current. Result: The next voter is called after a short wait, while earlier calls go on, and a try ends after 4 s.

**Found by** a test of stops on real processes (`stop-1`).

**Cause.** A stopping node hands the withdrawals of its Lock calls to a voter. It tried them in turn, each paused one took 6 s to fail, and the stop tries twice. So it ran into [its deadline](../serving/stop-on-a-hung-disk.md).

**Fix.** The next voter is called after a short wait, while earlier calls go on, and a try ends after 4 s. The withdrawals are in a file by then, for the next start. One that two voters take does no harm.

**Test.** `TestStopBesidePausedVotersEndsBeforeItsDeadline` fails without the fix.

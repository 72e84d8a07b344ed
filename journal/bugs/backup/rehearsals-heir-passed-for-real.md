# A takeover inside a rehearsal lifted the guard on its backups

> Area: backup. Status: current. Result: Such a takeover gives its cluster an id whose upper half is the origin's, and a restore asks for the flag if those halves agree.

**Found by** a tester's script on real processes (`0.4/tools7-3`).

**How it showed.** A rehearsal lost its majority, and `takeover --no-rehearsal` replaced it. A backup of that was restored without `--original-stopped`, and served beside production.

**Cause.** A rehearsal is known by being the origin of its line, which holds only for its first cluster.

**Fix.** Such a takeover gives its cluster an id whose upper half is the origin's, and a restore asks for the flag if those halves agree. A restore with the flag draws an unrelated id, so the guard ends there, as before.

A field in the membership and in the backup's header was weighed. Every kind of backup already has the id and the origin.

**Cost.** Those ids have 32 random bits. One real successor in four billion will ask for the flag without need.

**Test.** `TestTakeoversInsideARehearsalDoNotMakeItsBackupsReal` fails without the fix.

# After two takeovers the archive was refused

> Area: backup. Status: current. Result: An uploader follows a chain of takeovers, but does not take an archive from a working one.

Part of `0.4/J3`, a limit that [the design](../../backup-after-a-takeover.md) had recorded. With no upload between two takeovers, the archive belonged to a cluster that the newest did not name, so its uploaders exited.

A plan now carries the ids that its predecessor had taken over from, as it carries their URLs, and `ReadLog` gives them. A restore or a rehearsal ends that line. The old cluster must be in format 6. It costs eight bytes for each takeover. The test is `an_archive_goes_on_after_two_takeovers_with_no_upload_between_them`.

The other two cases stay, because an archive holds one history and they pull against each other. A real successor waits while the old cluster's uploader writes, and a copy that passes for a real successor takes a silent archive. Never handing over would leave every successor without a backup. Each raises the alert on the backup's age in the cluster that has none.

Handing over at once was built and run. `successor_without_a_backup.py` then passed, as did the tests of takeovers and the simulator's. But the same run is also that of a copy beside production. There the copy took the archive from an uploader that was working, none of production's next writes was saved, and the latest state in the archive was the copy's. With the wait, they were all saved. It was dropped: a successor that waits loses nothing once the old uploader is stopped, while production cannot take its archive back. The archive and both uploaders see the same in the two cases, so no rule can serve both.

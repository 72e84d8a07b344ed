# A restore ended the calls to a site that was lost before

> Area: backup. Status: current. Result: A backup's state carries those URLs, and a restore adds them to its own, as a second takeover already did.

**Found by** testers' scripts on real processes (`0.4/sites3-4`, `0.4/tools4-1`).

**How it showed.** A site was lost, and a takeover or a restore replaced it at other addresses. That cluster's own backup was then restored in place, with `--no-rehearsal`. The first site returned, and both granted one lock.

**Cause.** A successor keeps the URLs that it must call in its membership, which is not in a backup. A restore called only the backup's own members.

**Fix.** A backup's state carries those URLs, and a restore adds them to its own, as a second takeover already did. They are a new field that is not hashed, so the file's version is unchanged, and an archive's replay keeps them. A rehearsal has none.

The restore now also calls every old URL that it does not reuse. Before, it passed over all of a member's URLs if it reused one.

**Cost.** Each restore calls those URLs for another 30 days.

**Left.** 0.4.0 kept a takeover's URLs only on its survivors, so backups lack them [until the cluster is in format 6](old-site-across-releases.md).

**Test.** `TestRestoreGoesOnCallingTheSiteThatWasLostBefore`. Both of its cases fail without the fix.

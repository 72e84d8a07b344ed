# No alert fired for a backup that had never worked

> Area: backup. Status: current. Result: `TidewaterBackupMissing` fires after an hour.

Half of `0.4/M31`, found by reading the manual's limits against the promises.

`TidewaterBackupStale` needs a time from the last week. So an uploader with wrong keys was never reported, and the alert for a dead one ended after seven days.

`TidewaterBackupMissing` now fires after an hour without such a time. A node cannot tell an uploader that never reached it from none, so those who take no continuous backup must remove the rule. Its test is in `deploy/prometheus/alerts_test.yml`.

The other half is open, and was not tried: the nodes keep no extra log for an uploader that falls 64 MiB behind.

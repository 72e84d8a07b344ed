# A slow link stopped the backup for good

> Area: backup. Status: current. Result: An upload's time limit grows with its size.

Found by the check of backup and restore on 0.4.0. Both limits were meant for silence, but counted a transfer's whole time, and each try began again.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `0.4/backup-11` | At 2 Mbit/s to the bucket, no full backup was ever stored | The HTTP client's 30 s for an answer also run while it sends a part of 8 MiB | An upload gets a further second for each 32 KiB | `an_upload_may_take_longer_than_a_silence` |
| `0.4/backup-12` | At 2.8 Mbit/s to the cluster, an uploader that was 4 MiB behind never caught up | A reply had to arrive whole within `--timeout` | If a read times out and a short one then works, it is repeated with three minutes | `a_reply_that_outlasts_the_timeout_is_waited_for` |

Limiting only silence would be better, and was not built: `object_store` does not show an upload's progress, and the client's retried calls do not show a reply's. So the limit has moved, from about 3 Mbit/s to under 0.3, and has not gone.

## Cost

A bucket that hangs during a part is noticed after 286 s and not 30, and during a segment of 1 MiB after 62 s. A standby still takes over after three intervals. On a slow link to the cluster, each long reply first wastes one `--timeout`.

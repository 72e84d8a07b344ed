# The log was trimmed before the uploader had it

> Area: backup. Status: current. Result: A node records how far each archive has read, and keeps the log from there.

`0.4/M31`, from reading the manual's limits, and `0.4/J14`, from a load test of the backup. After 400 MiB of writes between two runs, or a burst of 80 MiB/s, those seconds could not be restored.

Nodes knew nothing of an uploader, and kept 64 MiB. Now each request names its archive, and the node that answers keeps what that archive lacks, up to 512 MiB. An archive that falls further behind is forgotten, so a backup that was given up holds nothing for long. `the_log_is_kept_for_the_archive_that_lags_most_up_to_a_limit` shows both.

The cost is up to 448 MiB more log on a node that an uploader has read from, which a start also reads. That is why the limit is below a peer's. A shortage of disk and `--snapshot-count` overrule it.

The hold was at first in memory, so a restart ended it. The node now saves it in the file `archives`, off the path of the read: when an archive comes or goes, and when one has gained 4 MiB. A crash can lose a hold that is under a second old. `the_log_is_kept_for_an_archive_across_a_restart` shows it.

Some limit must stay: with an uploader that is away for long enough, or slower than the writes, a node can only fill its disk, stop the writes or drop log, and the first two stop the cluster.

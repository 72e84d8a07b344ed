# The uploader stopped, or leaked, while it looked healthy

> Area: backup. Status: current. Result: An uploader fails while its archive is missing, and its files are private.

Found by the check of backup and restore on 0.4.0. In most of these, the uploader judged by its own turn or by one answer, where the archive could have told it better.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `0.4/backup-7` | After an unmount it began a world-readable archive on the disk below, and the metric stayed fresh | An empty folder was always a new archive, and objects got the default mode | An uploader that has seen a segment fails while `cluster` is missing. Its umask is 077 | `objects_are_private_and_an_archive_that_vanishes_is_not_begun_again` |
| `0.4/backup-14` | With the last segment damaged and no `--encrypt-to`, it stored values in the clear | No link counted as no encryption | It asks the last readable segment, or else the newest full backup | `damaged_segments_do_not_hide_that_an_archive_is_encrypted` |
| `0.4/backup-8` | One bad sector failed every restore, and stopped full backups or segments | Only wrong bytes counted as damage | A restore goes around a full backup that it cannot read. The uploader does without an object that fails three times while `cluster` can be read. A read error never deletes anything | `unreadable_objects_are_passed_by_a_restore_and_by_an_uploader` |
| `0.4/backup-9` | Runs that overlapped never finished a full backup | Losing the lead dropped it | It is finished first | `a_run_that_is_overtaken_finishes_its_full_backup` |
| `0.4/backup-15` | A dead uploader's partial file kept a full archive stopped | It was removed only after a new segment | It is also removed after a failure to store | `a_full_archive_is_rid_of_a_dead_uploaders_partial_file` |
| `0.4/backup-17` | 320 MiB of log from single runs brought no full backup | Each turn counted from 0 | The links carry a running total | `the_log_of_many_single_runs_brings_a_full_backup` |
| `0.4/backup-18` | The only uploader said "another uploader is writing" | The library repeated a put whose answer was lost | It compares the stored object with its own. A random id in the link keeps two uploaders' objects apart | `an_uploader_knows_its_own_segment_when_a_put_is_repeated` |

For backup-9, beginning by standing by was not built: every restart would have gone three intervals without saving.

## Cost

Runs that overlap may each take a full backup until the first is stored. Uploaders that share a folder, and whoever restores from it, need the same user or root. An uploader that starts while the volume is unmounted still cannot tell that from a new archive.

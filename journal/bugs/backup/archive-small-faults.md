# Smaller faults of backups

> Area: backup. Status: current. Result: `--end-of` checks for a lost end, among other fixes.

The finds are from the checks of the archive and of the operator's tools. The others are from reading the code against its library's.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `0.4/archive3-4` | `--end-of` exited with 0 at revision 60 of 213 | It skipped the check for a lost end | It checks unless it ends at a gap | `an_archive_that_shows_the_loss_of_its_end_gives_no_latest_state` |
| `0.4/archive3-6` | Scheduled runs took no full backup while the time was in doubt | The wait began again with each run | Each link has the uploader's own time. A wrong clock can only bring a full backup early | `single_runs_take_full_backups_while_the_time_is_in_doubt` |
| `0.4/tools2-3` | `backup --accept-loss` panicked under the CORRUPT alarm | The alarm refused the deletion of the damaged key | The alarms are cleared first, as a restore does anyway | `a_backup_from_the_folder_leaves_out_a_damaged_value_though_an_alarm_refuses_writes` |
| `0.4/B1` | A download that broke after 15 s began again, so on a bad link no full backup was ever read | The library resumes only within its time for retries, counted from the request | `Archive::pieces` resumes while each try brings something | `downloads_that_keep_breaking_are_resumed` |
| `0.4/B5` | With expired temporary keys the uploader warned for ever | Every failure was retried, but keys are read only at the start | It exits, so that its supervisor starts it with new ones | `expired_keys_are_told_from_other_refusals` |
| `0.4/B7` | A power cut could lose a new archive's folder | Its parent was not synced | It is | `each_folder_that_gains_a_part_of_a_new_archives_path_is_synced`, which lists the calls of `fsync` |
| `0.4/B6` | In a folder without hard links, as on exFAT, nothing was stored, and `--follow` warned of a failed rename for ever | The library links each segment into place, which is what keeps two uploaders from replacing each other's | The uploader exits and names the need. Such a file system has no modes either, so an archive there would not be private | `an_uploader_exits_and_says_why_if_its_folder_has_no_hard_links` |

The fix of `0.4/B1` at first covered only full backups, though a segment of 4 MiB takes two minutes on the slowest link. Now every download is resumed, and the test breaks them all. `an_uploader_exits_once_its_keys_have_expired` shows `0.4/B5` on a real process.

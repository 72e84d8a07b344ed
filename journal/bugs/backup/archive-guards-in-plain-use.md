# The archive's new guards got in the way of plain use

> Area: backup. Status: current. Result: The guards let ordinary folders and small disks through.

Found by the checks of the fixes that added them.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `0.4/fix7-10` | The first run failed under a parent of mode 0733 | The parent was opened to be synced | One that may not be read is passed over. A power cut just then can lose the new folder |
| `0.4/fix8-5` | After one run of `backup --to`, a disk of 400 MiB refused some puts | Up to 512 MiB of log was held until the disk was short, which is when puts are refused | An archive holds at most half of the room that the log has before that. On a small disk a gap comes sooner |

The tests are `an_archive_is_begun_under_a_folder_that_cannot_be_listed` and `an_archive_holds_at_most_half_of_the_logs_room`. The control of `0.4/fix7-10` needed a file in the parent, since an empty one is now refused.

## What is left

`0.4/fix8-4` is open. A `tar` of a live archive that reads `end` after `log/` is refused without `--at`. The error now names the way out.

No layout can mend that. Such a copy has `log/` as it was listed at one time, and the other objects as of a later one. An archive that has lost whatever came into `log/` between those times has the same bytes, so a reader must refuse both or accept both. That holds wherever the mark of the end is kept. Outside `log/`, or under a fixed name in it, the copy may read the newer mark. Under a new name for each segment, the loss takes the newer marks along, and shows only if the older one was deleted, which the copy then fails to read too. Accepting both is `0.4/M15`, a silent loss in place of a refusal.

`0.4/fix8-6`, the refusal to begin an archive under an empty folder, stays. That is also how a mount point looks without its volume (`0.4/backup-7`). The error and the changelog give the step.

# Where inode numbers change at a mount, a reboot passes for a copy (partly open)

> Area: recovery. Status: current. Result: Where a file has no birth time or generation, its change time is recorded too, and either that or the inode number shows the original.

**Found by** a tester's script on real processes (`0.4/tools6-3`), on libfuse without `use_ino`.

**Cause.** A copy is told by its inode. Since 0.5.0 a majority of copies waits for the operator, where 0.4.0 served whatever they held.

**Tried.** A build that ignores inode numbers where there is no birth time or generation. The node then came back from its reboot. But it also served an old copy of its folder, without a later write, which is the worse bug. It was not kept.

**Fix.** Where a file has no birth time or generation, its change time is recorded too, and either that or the inode number shows the original. No copy has the original's change time. The log's stamp holds that of `log/birthmark`. A note cannot hold its own, so that of `log-reach` goes in a second file.

Some file systems give the time of the last write as the change time, and `cp -a` passes that on. So the node sets the first a second back, and believes a change time only if it differs from that and has a fraction of a second.

| On unionfs-fuse without `use_ino`, and then a remount | Before | After |
|---|---|---|
| A clean stop | Waits | Commits |
| SIGKILL after 300 puts | Waits | Commits |
| An old copy in a new folder, or put back by `cp -a` | Waits | Waits |

**Weighed.** A note could hold the time of its creation, and count if it changed within a second of that. But so would a copy that is made just after a stop, which could then vouch for an old log.

**Cost.** On such a file system each note takes three more syncs, twice a second and off the path of a commit. Other file systems pay two more `stat` calls and an `open`.

**Left.** `chown -R` and `chmod -R` change the time, so a reboot after one still waits: a copy looks just the same. So does a power cut between the note and its second file, a file system without true change times, and a folder that this version has yet to run on. A node warns as it starts on such a file system. `tests/known-bugs/core/reboot_passes_for_a_copy.py` shows the first.

A tester of the fix (`0.4/fix17-5`) found that a hard link changes the time too. So after `cp -al` of the folder and a reboot, the original waits, as in both runs. 0.4.0 serves. No fix was tried. The same script shows it with `hardlink`.

**Tests.** `new_inode_numbers_do_not_make_a_copy_of_an_original_or_hide_a_copy` fails without the fix. Also `a_change_time_counts_only_apart_from_the_last_write_and_outlasts_reading`.

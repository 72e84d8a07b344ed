# A copy from a full disk passed for current

> Area: recovery. Status: current. Result: The data folder keeps an empty spare file, which its note names.

`0.4/trace-1`, **found by** a tester's script on real processes. It is a gap in [the fix for copies of a running node](copies-that-passed-for-originals.md).

**How it showed.** Another program left the voters' disks with no byte or no inode free. The folders were copied, and a revoke and a deletion were acknowledged. After a reboot the copies were written over the folders. The cluster served at once: the key was back, the lease renewed, and a revision was given twice.

**Cause.** A copy shows because `log-reach` has got a new file since. A full disk has no room for one, while the log goes on in a segment that it already has.

**Fix.** The data folder keeps an empty spare file. When the note finds no room, the notary renames that file, which takes no inode and seldom a block. The name, a *mark*, has the log's synced reach and the file's own birthmark. The next note that fits makes it the spare again.

| The copy | What shows it |
|---|---|
| Leaves newer files in place, as `cp -a` does | The newest mark is beyond the log's end |
| Has an older mark | That name comes back as a new file |

A reboot shows neither, since a mark names only what was synced. Older builds ignore the file.

Renaming `log-reach` itself was considered and not built. A copy of a running node could then miss the note altogether, and a rename ends the change time by which some file systems know the original.

**Cost.** One inode, and a listing of the folder with each note. On a full disk, a rename and a sync of the folder twice a second while the log grows, off the path of a commit. A running node's mark can vanish under `cp`, which reports that.

**Tests.** `apart::a_copy_from_a_full_disk_shows_when_it_is_written_back_and_a_reboot_is_no_copy`. The find's script passes with one and three voters, on tmpfs and ext4, and without bytes or inodes. A plain reboot on such disks served, and took deletions.

## A copy without a mark

The first fix missed a copy that has no mark, if the tool that writes it back deletes the newer mark, as `rsync --delete` does. Either the log had not grown since the disk filled, or the mark was renamed under the copy. On a busy node the second is likely, since it is renamed twice a second.

| Option | Outcome |
|---|---|
| A birthmark in the spare's name | Closes only the first case: a copy that missed the file looks like a folder that never had one. Not built |
| **The note holds the spare's birthmark** | A note whose spare is gone, or is a new file, counts as a copy. That closes both. Chosen |

A false alarm here would stop every voter after a power cut. So the spare is synced before a note names it, and afterwards it is only renamed, which is atomic. A note of 0.5.0 names no spare, and is believed as before. 0.5.0 ignores the new fields. A file system with neither birth times nor generations is not checked.

**Cost.** Whoever deletes the empty spare makes the folder a copy until the next note, as with `log/birthmark`.

**Tests.** The test above now writes back all three copies, and fails without this. `a_power_cut_at_any_step_of_a_note_or_a_mark_makes_no_copy` cuts the power at each step, with six seeds. `a_note_that_names_no_spare_is_no_copy` has a note of 0.5.0. Four helpers that play a block-level clone now keep the spare's inode too, as a clone does.

## Left

The file system refuses even the rename, or has never had an inode for the spare.

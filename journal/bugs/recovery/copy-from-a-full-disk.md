# A copy from a full disk passed for current (partly open)

> Area: recovery. Status: current. Result: The data folder keeps an empty spare file.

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

## Left

- The copy has no mark, since the log had not grown since the disk filled or the mark vanished under the copy. The disk stays full, and the tool that writes the copy back deletes the newer mark, as `rsync --delete` does. `tests/known-bugs/disks/copy_from_a_full_disk.py` shows it. A birthmark in the spare's name would close the first case. That was not tried.
- The file system refuses even the rename, or had no inode for the spare when this build first ran.

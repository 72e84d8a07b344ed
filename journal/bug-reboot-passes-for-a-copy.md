# Where inode numbers change at a mount, a reboot passes for a copy (open)

**Found by** a tester's script on real processes (`0.4/tools6-3`), on libfuse without `use_ino`.

**Cause.** A copy is told by its inode. Since 0.5.0 a majority of copies waits for the operator, where 0.4.0 served whatever they held.

**Tried.** A build that ignores inode numbers where there is no birth time or generation. The node then came back from its reboot. But it also served an old copy of its folder, without a later write, which is the worse bug. It was not kept.

**Weighed.** A file's change time tells a copy on such a file system too. But `chown -R` changes it, and a note cannot hold its own.

**Changed.** A node warns as it starts on such a file system, and the manual names the need. `tests/known-bugs/core/reboot_passes_for_a_copy.py` shows the wait.

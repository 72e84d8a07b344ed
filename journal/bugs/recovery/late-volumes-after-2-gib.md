# Data volumes that are mounted after 2 GiB of writes leave no node serving (open)

> Area: recovery. Status: current. Result: Open: nothing is lost, and unmounting the volumes ends the wait.

**Found by** the simulator, and left by [the fix for late volumes](one-disk-goes-back.md#a-data-volume-that-is-mounted-late-k20) (`0.4/M33`).

**Cause.** Nodes on bare mount points keep their whole log, so that the real volumes' checkpoints still meet it. That hold ends at 2 GiB. The newer checkpoints then lie below the mounts, where no node can read them.

**Tried.** A build without the limit of 2 GiB holds the log until it takes half of its disk. With log disks of 700 MiB and 560 MiB of writes, the cluster still committed nothing after the mounts. So that only moves the bug, and makes every replaced data disk cost half of the log disk. It was not kept.

No longer hold can do better, since the log disk is finite. What remains is to stop taking writes at the end of the hold, which would also stop a cluster whose data disks were really replaced. Or to record that the data folder was a mount point. Neither was built.

Nothing is lost: unmount the volumes again. `tests/known-bugs/late_data_volumes.py` shows it.

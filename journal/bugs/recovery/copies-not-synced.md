# A start took what it found for durable (power-3, power-4)

> Area: recovery. Status: current. Result: `Disks::make_durable` syncs every file and folder of the node before it takes part, whether or not the folder is known to be a copy.

**Found by** the crash-state explorer of the power-cut tests, and shown again on ext4.

**How it showed.** Nodes that started on folders fresh from `cp -a` acknowledged writes. A power cut
within the kernel's write-back delay left the identity, the index and the runs empty, and no node
started (power-4). A data folder that `mkdir` had just made could vanish whole (power-3).

**Cause.** A start synced only the last segment of the log, and only the parents that it made itself.

**Fix.** `Disks::make_durable` syncs every file and folder of the node before it takes part, whether
or not the folder is known to be a copy. `RealDisk::open` syncs every parent on the same device, also
behind a symbolic link.

**Cost.** One sync for each file at every start, 32 at a time, and one for each parent.

**Tests.** `a_power_cut_soon_after_a_start_on_a_fresh_copy_loses_nothing`, and
`the_name_of_a_folder_that_was_there_already_is_synced_too`.

# A node did not start after an upgrade on a full Btrfs

> Area: recovery. Status: current. Result: A stamp that differs only in its kind of birthmark stays as it is while the disk is full.

**Found by** a sole voter on loop-mounted images, which were filled and emptied at random while the node was killed and the power cut. It ran 0.5.0 for two rounds, and then this build. On Btrfs it exited with `no space left on the disk for log/stamp.tmp`. The runs on ext4, XFS and overlayfs passed, as did Btrfs with `--wal-dir`: 171 rounds, with no false copy.

**Cause.** [On Btrfs a birthmark is now the subvolume](btrfs.md). That change assumed that a log's stamp keeps its old kind. But each start makes the stamp afresh, and saves it if it differs. So the first start after the upgrade needed room, and a node must start on a full disk to be given the deletions that make some. A kernel that learns to report birth times could do the same to 0.5.0.

| Option | Outcome |
|---|---|
| Never save a stamp whose birthmark still matches | A log of 0.5.0 would be told from its snapshots by inode number alone, for good. Not built |
| **Try to save it, and go on if the disk is full** | The next start with room saves it. Chosen |

A stamp with other names, or for another file, must still be saved.

**Left.** 0.5.0 needs that room too, if a node goes back to it on Btrfs. And on a Btrfs that is filled again and again, a node may find no room for its log (`full-btrfs-1`). In 85 rounds it did not serve eight times, and each time did once there was room. 0.5.0 did the same, and twice exited. The likely cause is that Btrfs needs new blocks even to overwrite a file. That was not traced.

**Test.** `a_stamp_with_another_kind_of_birthmark_needs_no_room_to_start`.

# On Btrfs, a snapshot passed for its original, and an original could pass for a copy

> Area: recovery. Status: current. Result: On Btrfs a file's birthmark is its inode number and its subvolume's UUID, and birth times are not read.

**Found by** checking our assumptions against the kernel's source and real kernels. Both faults come from telling a copy by its birth time.

| Fault | How it showed |
|---|---|
| Btrfs's fsync log left out birth times until Linux 6.16.2 | On 5.10.223, eight synced files had garbage birth times after a power cut. With only their notes' times changed, three voters of three refused to serve. A real node on that kernel survived two cuts, so the whole chain was never seen |
| A subvolume's snapshot keeps inode numbers and birth times | A sole voter that was put back to one served without a later write, and gave no warning |

| Option | Outcome |
|---|---|
| Name the bad kernels in the manual | Every voter would still stop, and snapshots would still pass |
| Use the inode's generation | A snapshot keeps that too. Not built |
| Use `statfs`'s file system id, which includes the subvolume | Nothing promises that it outlasts a reboot. Not built |
| Use the mount's device number | It changes at a mount |
| **Use the subvolume's UUID** | It is on the disk, a snapshot gets a new one, and any user may ask for it from Linux 4.18 on. Chosen |

The birth time also told a file from an earlier one with the same inode number. Btrfs needs less of that, since it counts inode numbers up while it is mounted.

**Upgrades.** A birthmark says which kind it is, and two of different kinds are compared by inode number alone. So a folder of 0.5.0 opens, even if its times were garbled, and 0.5.0 opens ours. The data folder's note and the log's stamp get the new kind at the first start, [if there is room](upgrade-on-a-full-btrfs.md).

**Cost.** One `ioctl` for each birthmark, which other file systems refuse. A system that boots into a new snapshot of the subvolume that holds the folder now has a copy, which it is.

**Left.** After a remount, Btrfs counts on from the highest inode number that is left. If a folder is deleted, the disk remounted and an old copy put into the same subvolume, it passes if both the note and `log/birthmark` get their old numbers. The note's number rises twice a second while the log grows, so that takes a very young folder. Under overlayfs, and before Linux 4.18, birth times are used as before.

**Tests.** Both run a real node on an image file, and fail on 0.5.0. At first they skipped themselves without root or btrfs-progs, which CI did not install, so a new machine would have passed without them. Now CI installs it, and they fail unless `CI_SKIP` names `btrfs`. `TestGarbledBirthTimesOnBtrfsMakeNoCopy` changes the note's birth time in the image and mends the checksums, since the test machine's kernel has the fix. Its first version wrote a time so late that 0.5.0 took it for a generation, and passed. `TestSoleVoterWaitsOnASnapshotOfItsSubvolume` also checks that a remount is no copy.

The first test then failed in a full run, since the birth time had not changed. Any process that makes a mount namespace while the image is mounted keeps it mounted, with its cached inodes. Both tests now mount in a namespace of their own.

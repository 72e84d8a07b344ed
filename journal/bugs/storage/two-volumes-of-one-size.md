# Two volumes of one size pass for one disk (open)

> Area: storage. Status: current. Result: Open: no fix was tried.

`0.4/trace-3`, **found by** a tester's script on real processes, in 4 runs of 8. 0.4.0 has it too.

**How it shows.** A voter's `--wal-dir` is on a volume of exactly the data volume's size. Another program fills the data volume, of which the node's files take over 40% but under half. The node drops about one segment of history that is within its budget. Its peers keep theirs.

**Cause.** `has_one_disk` compares capacities. So the log counts as being on the data disk, and the node takes that disk for mostly its own.

**No fix was tried.** Device numbers would tell these volumes apart, but they also differ between subvolumes that share their room, as on Btrfs. The same answer keeps the log off a checkpoint's room, so a wrong "two disks" costs more than this bug.

**Test.** `tests/known-bugs/disks/two_volumes_of_one_size.py` is expected to fail.

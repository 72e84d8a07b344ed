# A full disk went unnoticed on a file system that reports no size

> Area: storage. Status: current. Result: When a write finds no room there, what the node's files then take counts as the disk's size, for a minute (`disk/learned_size.rs`).

**Found by** a tester's script, with a FUSE driver over 300 MiB (0.4/disks-4). Puts timed out and were never refused, and a deletion
usually failed for 40 s.

**Cause.** Such a disk counted as having 1 PiB free even after a write had failed, so nothing made room.

**Fix.** When a write finds no room there, what the node's files then take counts as the disk's size, for a minute
(`disk/learned_size.rs`). Every rule for a full disk then applies unchanged. In 5 runs of 5, puts were refused and the deletion went
through. So they were in two runs in which puts kept coming for 200 s. After room was added, puts resumed in 15 s.

A user's disk quota hid a full disk in the same way, on a file system that does report a size. A write that fails with `EDQUOT` now teaches the free space too.
At first it taught the size as well, for a minute. A quota that another file had used up for 2 s then looked like a disk that the store had outgrown, and the node dropped all of its
history (0.4/fix13-1, found by the check of that change). So a quota counts as another program's doing. It is remembered for 2 s, and twice as long each time that it is soon met again.
With a FUSE driver that kept giving `EDQUOT`, puts were refused and a deletion went through. The test is `a_quota_is_no_size_and_is_soon_forgotten_unless_it_is_met_again`.

**Not built.** A trial write, which would take the room of the checkpoint that it was meant to help. A checkpoint that is retried does that job.

**What is left.** The node learns the size only with no byte free, as when another program fills a disk. If its next checkpoint then
needs more than history and the ballast, room must be added.

**Test.** `after_a_failed_write_only_what_is_deleted_is_free_for_a_while` covers the rule. Only the script ran it on a real disk, since that needs FUSE.
`a_users_disk_quota_counts_as_a_full_disk` fails a real process's writes with `EDQUOT`. No kernel with real quotas was tried.

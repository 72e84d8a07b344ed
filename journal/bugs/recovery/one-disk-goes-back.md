# One of a node's two disks went back in time (members-8, K1, K20)

> Area: recovery. Status: current. Result: The data folder notes the term and the committed entries that the log has synced, in `log-reach`: twice a second with `--wal-dir`, and otherwise at each start and checkpoint.

**Found by** the simulator (seeds 7002805 and 912748), which then excused both, and by tests of membership and of the operator's tools on real processes (members-8, K20).

## A log that is rolled back (K1)

**How it showed.** A voter's log was rolled back in place, and it started beside a bare majority. After 3 s it voted, and a committed write was lost. In the seed its checkpoint was at term 4 and its log at term 0.

**Cause.** A checkpoint may be ahead of a sound log, since apply does not wait for the node's own sync. So nothing that the data folder held was proof.

**Fix.** The data folder notes the term and the committed entries that the log has synced, in `log-reach`: twice a second with `--wal-dir`, and otherwise at each start and checkpoint. A log never goes back on those. One that is behind the note gets no pass from a bare majority, at this start or a later one, until the node is sound again. A lone voter stops.

**What cannot be fixed.** `k1-rollback-with-a-bare-majority` rolls back both folders. Call the voters a, b and c. In one run a write is on a and b, b is rolled back to before it, and b and c start while a is dark. In another no write was made, and the power was cut at the moment of b's image. In both, b and c hold the same bytes and hear the same silence, so they do the same. The second run must serve, since a majority is up (P8), so the first loses the write. Only a witness outside b's disks could tell them apart, and a is the only one. The 3 s pass therefore stays. The same goes for a log that is rolled back by less than the note's age.

### What a test of that fix found

The recorded check of the core found these on real processes.

- **core-41.** On a quiet cluster, a rollback past the last write went unnoticed, and the write was lost. The log records that an entry is committed only with the next one. The note now also has the last entry, if it is of the present term, since a log loses such an entry only in a later term. That covers a write that the node acknowledged and never learnt the fate of, which the commit index would not.
- **core-42.** While a voter was paused, a rollback of 1.8 s went unnoticed, and about 70 writes were lost. The note was written by the thread that audits hashes, which waits for silent peers. It now has a thread of its own, at the priority of upkeep.
- **core-44.** `backup --from-data-dir` saved a log that was rolled back, without a word. It now reads the note, and wants `--accept-loss`.

Tests: `apart::the_loss_of_only_the_last_entry_stops_a_start_and_a_salvage`, `apart::the_note_that_tells_a_rollback_keeps_up_while_a_peer_is_silent`. The note also stands still while the data disk hangs or is full, since it has nowhere else to go.

### An old copy of the log (full-3)

**Found by** a test of those fixes on real processes. A lone voter's `--wal-dir` was put back from a *copy*, beside the original data folder, and it served the past.

**Cause.** `weigh_folders` skipped the note for any copied log, because a copy of both folders may have a note from later than its log.

**Fix.** The note holds its own birthmark, and a lone voter skips it only if it is a copy too. The folder's birthmark would not do, since a mount point outlasts its contents. The move of the log is now counted after that check, or the refused copy would have superseded the original. A node with peers is in doubt on any copy, as before.

**Cost.** 16 bytes in the note. If the old copy is all that is left, the way on is `backup --from-data-dir --accept-loss` and a restore. Copies of both folders still start, however far apart they were made.

Tests: `apart::a_lone_voter_refuses_an_old_copy_of_its_log_and_goes_on_with_the_original`, `apart::a_lone_voter_starts_on_a_copy_of_both_folders_whichever_was_copied_first`.

## A data volume that is mounted late (K20)

**How it showed.** With `--wal-dir`, four of five nodes ran on bare mount points, and trimmed their logs against checkpoints there. The volumes were then mounted and hid those. No node could get from its old checkpoint to its log, and all waited.

**Cause.** A new data folder was trusted at once to outlast the log.

**Fix.** A member that finds its data folder empty beside a used log trims nothing, across restarts, until the log holds 2 GiB or more than its disk has free. So each real volume's checkpoint still meets its log.

**What is left.** The node cannot tell a late volume from a new one, so the hold must end. After that much has been written on the mount points of most nodes, the cluster waits as before, and loses nothing: unmount the volumes again.

**Cost.** The log grows to 2 GiB once after a data disk is replaced under a `--wal-dir`. With that flag, the data disk gets two small synced writes a second while the node is being written to.

**Tests.** `node::apart`, and the seeds in `crates/sim/tests/seeds.rs`. The simulator deals both faults again.

## Without `--wal-dir`, an old copy of `log/` passed (fix-3)

**Found by** a test of `f5fbfa8` on real processes. A lone voter noted its log's reach only as it started and at each checkpoint, so a copy from after the last passed, and then superseded the original.

**Tried first.** With a last note at a clean stop, the copy was refused. But the original was then refused too, since the copy had been paired with the folder first, and two tests of `backup --from-data-dir` failed. That left the operator with no log that starts, so it was not kept.

**Fix.** The check now comes before the start changes either folder, and a clean stop notes the log's exact reach. After a crash no note is exact: even with `--wal-dir` it is up to half a second old. So the file `log-in-use` names the log from a start until a clean stop. A lone voter that finds it beside another log refuses that log, and a backup wants `--accept-loss`.

The operator's word is to delete that file. A flag was considered, but it would stay in a unit file and vouch for every later copy. The file holds its own birthmark, so a copy of both folders still starts. It also holds the log's, because a log with a damaged stamp passes for a copy, and must not be refused.

Of the two failing tests, one imitated an older build's folder and had kept the note, which no such build writes. The other showed that salvage compared the note with only the later of the log and the checkpoint. A log has gone back only if neither reaches the note.

**Cost.** One small synced write at a clean stop and one at the next start. None at a start after a crash, since the file is there already.

**What is left.** After a crash, a log that is overwritten in place keeps its birthmark, and is noticed only if it is behind the last note. On a full disk `log-in-use` may not be written.

**Tests.** `old_logs::after_a_clean_stop_…` and `old_logs::after_a_crash_…`.

## Old copies of the log on every voter

**Found by** copying three voters' logs ahead of a move to `--wal-dir`, writing 20 keys, and starting on the copies. The cluster served none of the 20, and the originals then counted as superseded.

**Cause.** Only a lone voter compared a copy with the note. Others left that to the survey, which passes once every voter answers.

**Fix.** Such a copy is outrun, so the voters wait and change nothing. The note alone was tried first, and missed the case after a SIGKILL, where it dates from the last start. So `log-in-use` counts too.

An outrun log also gave up its vote beside a majority that included a copy, and that copy gave up its own. Only originals count for that now.

**Test.** `TestVotersWaitIfAllStartOnOldCopiesOfTheirLogs`.

## Most logs overwritten in place (logs-1)

**How it showed.** The same test with `cp -a old/. log/`. The logs keep their birthmarks, so they are no copies. Each node knew that its log had gone back, and the cluster still served the past.

**Cause.** The survey passed whenever every voter answered. That is sound only if the logs that have lost nothing meet every majority.

**Fix,** in two places, since the evidence comes at two times.

- The data folder's note is compared as the log is opened. The start then goes back to enrolment, which waits and writes nothing. Leaving this to the survey was rejected: by then the note has been spoilt on purpose, so the right logs would be refused too. Comparing in the enrolment itself would read every log twice after a power cut.
- A restart note is read later. So answers say whether the log is known to have lost entries, and a majority of such logs does not pass. That also covers two leftovers of format 1 or 2 that could not reach each other at first.

**A slip.** At first only an undamaged log went back to enrolment, and one that had just been repaired stopped the node. Seeds 71021000 and 71030888 found that.

**Tried and dropped.** A sole voter that falls short of its restart note waited too. Two tests showed what that costs: putting one node back to a snapshot is a reasonable thing to do, and it has nobody to wait for.

**What is left.** After a power cut and without `--wal-dir`, nothing outside the log records writes since the last checkpoint.

**Tests.** `old_logs::voters_whose_logs_were_overwritten_in_place_…`, and two in `reboots` that begin `a_majority_`.

# Old disks passed the survey (0.4/raft-1, 0.4/raft-3, 0.4/M2, 0.4/M8, 0.4/J7)

> Area: recovery. Status: current. Result: One rule, in `gate/witnesses.rs`, replaces both lists.

**Found by** fault tests on real processes (raft-1, raft-3), and by reading the manual and this journal against the promises (M2, M8, J7).

| Id | How it showed: an acknowledged write was lost when |
|---|---|
| raft-1 | One of two voters went back to before a promotion, the other had only logged it, and the third booted late |
| raft-3 | Two disks of three went back, though a restart note proved one of them |
| M2 | Most voters, or the only one, started on old copies. They only warned |
| M8 | Two disks of five went back in a power cut, and the peers noticed one |
| J7 | A sole voter fell short of its restart note. Or it had started on a full disk, crashed, and got an old copy of its log |

**Cause.** The survey passed if every voter answered, with a list of exceptions, and had another list of who is a witness for whom. Both took a lack of evidence for proof.

**Fix.** One rule, in `gate/witnesses.rs`, replaces both lists. Every majority that may have committed must include an intact log that has answered. Copies and logs that are known to be old do not count, nor does one of the unchecked logs. The rule applies to each set of voters that a logged or unsettled change may have put in force. A node that fails it names the logs that it discounts, and the way out.

- **An old log can answer before it knows.** Its peers' records are all that shows M8's rollback, and its first answer could already let three others pass. From format 6 on an answer names its sender's run, and the asker compares.
- **Copies had no way out,** since `vouch` refuses them. `vouch --accept-loss` is that way, and counts only while every voter answers. A log that was only moved, and that its original data folder shows to be current, needs none.
- **`judge_copy` is unchanged.** It now decides only whether a copy keeps its incarnation. Waiting there for every learner would have added a wait that nothing can end.
- **On a full disk** `log-in-use` is created empty, which takes no block, and then rules out every copy.

**Cost.** Each harmless twin of these cases now waits for `vouch`:

| After a power cut or a move | Before |
|---|---|
| Three of three or four of five are up, and one is known to be old | Went on |
| Most voters, or the only one, run on current copies | Went on, with a warning |
| A sole voter is put back to a snapshot on a running machine | Went on |
| One of two voters reboots, and the last change had not settled, which takes one more commit | Went on |

Four whole, rebooted voters of five pass as soon as before.

**Left.** Two rollbacks of which nothing shows either, and a sole voter's silent one. An image from before a log's first sync looks like one that 0.3.0 left, so a note proves nothing against it. Until format 6, M8's old log can still answer too early. A disk with no free inode gets no `log-in-use`.

A later test on real processes found two more waits, [since mended](copies-had-no-way-out.md). Originals that are put back after their copies have waited need `vouch --despite-later-run`, since a peer has recorded the copies' runs (0.4/sites3-6). And copies beside an empty voter wait before the survey, as they always did, where neither `vouch` nor `takeover` is answered (0.4/sites3-5).

**Tests.** `stories/old_disks.rs` runs the real core with one to five voters. It commits a write on each set of nodes at each step of a promotion, a removal and a replacement. It then starts each node absent, restarted, rebooted, silently old, or old by each kind of evidence. The usual run samples the larger clusters' changes, and an ignored test takes everything. On the old rule it fails for each size: for example in 837 of the 6,255 starts around a promotion among two voters, and in 57 of 231 among three with no change.

Also `voters_that_all_start_on_copies_wait_until_the_operator_accepts_a_loss` and `a_crash_is_known_even_if_the_node_had_started_on_a_full_disk`.

**Tests that changed.** Five stories demanded that one of the twins above goes on, and now vouch for it. Tests that start a whole cluster on copies accept them first. Two that put a sole voter's image back drop its note. The simulated operator, who never lies, now also acts beside a log that really is old, and confirms copies that really are current. Without that, 25 of 600 seeds waited. The 16 that were traced had all moved most voters' folders.

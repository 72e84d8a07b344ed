# A slow checkpoint could run a full node out of memory

> Area: storage. Status: current. Result: While either is under way, the node watches its resident memory as it does during a backup.

**Found by** a comparison of the manual with the promises (K34, X20). A test that holds a node's checkpoint back, and replaces its values, shows it.

**Cause.** A checkpoint is written from a snapshot, and so keeps every value that is replaced meanwhile. A merge does too, for longer. The default quota
leaves room for one such copy and 5,000 clients, and nothing looked at what was really in use.

**Fix.** While either is under way, the node watches its resident memory as it does [during a backup](backup-kept-replaced-values.md). Once that is nearly full, and has
grown since the work began, the merge is given up, the checkpoint becomes pressing, and apply waits for it. Apply already waits in that way for history.
The wait ends with the checkpoint, whether that is written or fails, so a node that is short of memory for another reason is not stopped for good.

**Not built.** Refusing puts on every node, as for a full disk: one slow disk would stop them all. Giving the checkpoint up: under the same load the next would end alike,
and the log would never be trimmed.

**Cost.** On such a node, writes and renewals wait for the rest of one checkpoint. With every voter's checkpoints slowed to 8 to 15 MB/s that was 5 to 11 s, which can
cost sessions. Without the wait a node crashed in one of two such runs. Its merges may be put off for as long as the flood lasts.

**Test.** `writes_wait_for_a_checkpoint_that_keeps_too_many_replaced_values`, on a real process with a quota that is too large for it. No test gives a merge up.

# A takeover's founder served too soon

> Area: backup. Status: current. Result: The successor is founded with `least_voters`, as a restored cluster with empty founders is.

## Writes on one disk (`0.4/founder-1`)

**Found by** a tester's script that killed the first of three survivors to acknowledge a put. No other disk had that write. The founder served as the only voter while the others copied its data.

**Fix.** The successor is founded with `least_voters`, as a restored cluster with empty founders is. Nobody serves until every majority is more than half of the survivors, and the lease clock stands still until then. The founder now opens once it leads, since the others join only an open founder.

A dead survivor could then block the cluster for good, because `member remove` needs a cluster that serves. So a run of the command that leaves out a silent survivor removes it, if the cluster cannot serve otherwise. A second takeover would also have done, but it drops the history.

**Cost.** Serving begins when the others have copied the data. In [the earlier measurement](../../takeover.md#figures) that was after 8.5 s, not 1.6 s, and the hold ends that much later.

**Test.** `TestTakeoverThatLosesASurvivor`.

## A silence between two looks (`0.4/J1`)

**Found by** [the check of format 5](../../check-of-format-5.md). A founder that saw the old cluster restarted, and forgot it. The running command told it to found again. If the old nodes were silent just then, it opened, and later stopped them.

**Fix.** The suspension is saved, so the running command fails. The second look is gone.

**Test.** `TestFounderThatHasNeverServed` pauses the command until the old cluster is silent.

## A rejection passed for silence

**Found by** reading. The command took a rejected certificate for a running member, but the founder's last check dropped every error. Both now judge by `Sighting`, and the founder asks all members at once.

**Test.** `a_member_that_rejects_the_founder_is_not_gone`. It was not shown on real processes.

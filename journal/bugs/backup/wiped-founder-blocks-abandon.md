# A founder that was back on an empty disk blocked `takeover --abandon`

> Area: backup. Status: current. Result: A node now says when it is *blank*: it has no identity, checkpoint, history, used log or record of a takeover.

**Found by** a test of `--abandon` on real processes (`0.4/fix14-5`).

**How it showed.** The command said that the empty node might have a better log. Listing it as a survivor made the command wait. Stopping it let the takeover go on.

**Cause.** `turn_back` refused if any unlisted member of the abandoned plan answered. That keeps a stranded member's writes from being lost, and did not ask whether the node had data. Its description could not have said: a stranded member shows no identity either.

**Fix.** A node now says when it is *blank*: it has no identity, checkpoint, history, used log or record of a takeover. Only such a node is passed over. One that says nothing of this, as older builds do, still blocks the command.

**Why that allows no second cluster.** A blank node has no log and no vote, so it adds nothing to the abandoned successor. The command does just what it did if that node was stopped. If its disks were only late, it returns as a founder that was down does, and the next cluster stops it.

**Cost.** A member of the plan whose volumes are all unmounted now counts as lost, as it does in any other takeover.

**Test.** `TestTakeoverIsAbandonedBesideItsFounderOnlyIfThatHasNoData` fails without the fix. It also checks that a founder with only its log still blocks, and that the founder answers no client when its disks return.

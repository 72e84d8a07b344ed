# Rolling upgrades start from d0e4c37

> Area: operations. Status: current. Result: Older peers are refused at the handshake, and every format's files still open.

**Problem.** Every release could share a cluster with this one. That took a second kind of token, second ways to repair logs and values,
a second way to send history, and checks of the format in many places. CI built two old releases to test them, and one had a known bug
(core-63: a node that restarted soon after leaving format 1 refused the tokens from before).

**Decision.** Peers older than `d0e4c37` are refused at the handshake, and that code is gone. Folders and backups of every format still
open, and a cluster still starts in its old format. So the file readers, the old `Rules`, the upgrade itself, and the checks on lineage
and membership stay.

## A d0e4c37 node can be a bridge

The handshake judges one link. But `d0e4c37` speaks to both sides, so a node of 0.1.0 behind it would get this build's entries, and stop
at the first that it cannot read, such as any put with the sessions' reserve.

| Option | Verdict |
|---|---|
| Keep the checks on what is proposed | It keeps the dated tokens too: 0.1.0 takes any other for one that never ends |
| Refuse `d0e4c37` below format 3 | More than is needed. Format 2 reads all that this build proposes in it, and refusing would stop a three-voter cluster that one dead member keeps there |
| Refuse it at the handshake, in format 1 | The handshake does not name the cluster's format. A replica with an old folder would refuse a cluster that has long moved on |
| Drop its messages while they and this node both say format 1 | Chosen. Each message starts with the format. The node joins by itself if the others move on |

Both cases were run with the real builds, with three voters and a replica. A voter that was started too early logged the way, and then
served again on its former build. With an old replica left, a new voter served in format 2. In format 1 it waited, and joined once
the replica had gone.

## Recorded clusters

`crates/tidewater/tests/data/record_cluster.py` records three voters, a replica and a backup from each release, in under 50 KB, with that
release's answers to about 45 reads and a watch. Each node of this build must repeat those answers before and after the move to format 4.

- An unpacked log has a new inode, so every node took itself for a copy, which is not how an upgrade starts. The test runs both ways,
  and writes the new inode into the stamp for one of them.
- The tails hold two transactions whose outcome depends on the rules. Replaying by the newest rules fails the test of each format.
- The test for format 1 showed core-63 until the dated tokens were deleted.
- Peer URLs are in the membership, so the addresses are fixed, and tests on one machine take turns.

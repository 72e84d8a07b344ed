# Format 7, and one former release as a peer

> Area: operations. Status: current. Result: Only 0.5.0 shares a cluster with this build, but what is logged or stored still goes by the cluster's format.

**The problem.** About 40 branches asked for a format, CI built two old releases, and each new message had to be judged against three of them.

**The first guess** was that raising `OLDEST_PEER_FORMAT` to 6 makes every such branch dead. It does not, for two reasons. Old folders open, so a cluster of this build can be in any format until every member is up. And 0.5.0 itself speaks to 0.3.0, so it can pass our entries on to a build that we refuse.

| A branch that decides | Fate | Because |
|---|---|---|
| What a message to a peer holds: tentative surveys, followers' reads, dates in pongs, paged history, notices of full disks, the filter for format 1 | Deleted | The receiver runs 0.5.0 or later |
| Whether a peer's field is absent | Deleted. The fields are `required` | 0.5.0 always sends them, and tells zero from absent, so we must send them too |
| What is logged: `Rules`, dates, peer URLs, certificates | Kept | An older build may apply it, through 0.5.0 or after going back |
| What a disk may lack, or who may open it next | Kept | The same |
| That a pair's leader has synced the promotion of a third | Kept | It looks like a question about the peer. But a leader of 0.5.0 syncs first only from format 6 on |
| Calls between strangers | Still open to 0.3.0 | Otherwise a lost site that returns on its old release could not find its successor, and both would serve |

**Options that would delete more.**

| Option | Why not |
|---|---|
| A leader moves the cluster to format 6 with its first entry | One node that is started too early beside 0.4.0 would end the way back. Format 1 may only be left once every member has stamped its log |
| Serve nothing below format 6 | A stopped cluster with one dead member could then never remove it |

**What was lost.** Peers no longer see that a build before format 4 has opened a log, since they refuse it. Its stale restart note then counts as it did when all peers ran that build: as the operator's word, with a floor.

**Adding to format 7,** until it is released: propose a new command only if `rules() >= Rules::Format7`, and hash a new field of the state only while it differs from its default.

**Tests.** `formats.rs` opens the folders, clusters and backups of formats 1 to 6, and the archives of 4 to 6. `TestRollingUpgradeFromTheLastRelease` upgrades 0.5.0 under every workload. Only 0.4.0 makes a trial restore that states no purpose, so the test that adds such a machine needs that release in `TIDEWATER_OLD_BIN`, and CI skips it.

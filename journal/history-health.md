# History as part of a node's health

> Area: watches. Status: current. Result: Readiness, promotion and removal wait for a node's history.

**Problem.** A node serves 0.3 s after a snapshot and fetches its history afterwards: 4 s for 800 MB on loopback, minutes at the default budget. Nothing waited for that. Replacing members by the manual left revisions on no node; watches there got Unavailable for ever, which Go's client retries unseen, so lock waiters hung. A lone voter with a gap stopped at every start. And one bad bit made a whole segment a gap, so five nodes damaged in five different changes lost all of it. Reviews reproduced each on real nodes, and the tests in `node/tests/cluster/history.rs` fail on the first release.

## Damage

| Option | Against it |
|---|---|
| Keep the file in use, with a list of holes | Every reader, the merge and the scrub would have to know holes, and the list is lost at a restart |
| Correct single bits by trying them against the checksum | Only 32 bits of checksum, and no help for a bad sector |
| **Copy the intact revisions into new segments** | One rewrite of about 40 MB. Chosen: readers and the format stay as they are |

The damaged file stays until no gap overlaps it, and any replaced file that overlaps a gap is salvaged again at start-up, which makes a crash half-way harmless.

A bad item cannot be trusted to name its revision, so the revisions of both neighbours go with it, and so does that of the key's next change, whose previous value it was: at most 4 revisions in a test that damages every seventh byte, against 99 before. I wanted to infer the revision when the neighbours are exactly two apart. That is wrong after a restore or an import, where a revision may have no change: a transaction would be served short of one event. With five nodes each damaged in another change, a revision is lost on at most four. With three nodes damaged in three adjacent changes it can be lost on all, and is then [pieced together](bugs/storage/history-that-could-be-kept.md).

## Who has what

A node asks each member for two lists, held and lacking. A revision may be in neither: the member is still replaying, or has a damaged file that it has not salvaged. Only "lacking" from every member gives a revision up.

- *Each node compacts for itself* would need no log entry, but would not last through a restart and would differ between nodes. So the leader, which lacks it too, commits an ordinary Compact that old binaries apply as well.
- The newest revision cannot be compacted past. For that one case each node answers locally that its history starts one later.
- A silent member blocks this for ever, on purpose. The operator's way out is Compact, and the log and an alert say so.
- A binary that does not know the question counts as holding everything. So in a mixed cluster nothing is given up, and removals pass as they did.

## Changes of members

The check could be in consensus, with each follower reporting its gaps. But it would add to every heartbeat and tie the automatic replacement of a wiped member to a transfer that takes minutes. So the node that takes the call asks the members, for up to 2 s.

That left a race: two removals sent at once could each count on the other's copy. So a removal names the version of the membership that its check saw, the leader refuses it if that has changed, and the node checks again. Format 1 cannot read that refusal, so in a mixed cluster the version is ignored.

Removal of a dead member that alone may hold a revision is refused too, and the message names the compaction that gives it up. Letting it pass would make an ordinary repair drop history without anyone having chosen to.

`/readyz` [waits only for the gaps that a member starts with](bugs/storage/ready-without-history.md): the node answers everything else correctly.

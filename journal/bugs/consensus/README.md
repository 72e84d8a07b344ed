# Consensus and failover: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A bad link kept clients waiting long after its leader had given way](bad-link-stalls.md) | A node that knows a better one sends new clients away at once | current |
| [A change of members was acted on before the voters had saved it](change-counted-before-it-was-saved.md) | Each node tracks the newest membership whose commit it has synced | current |
| [Each commit was broadcast twice after an election](commits-broadcast-after-an-election.md) | raft-rs ignored `skip_bcast_commit` after any election, which cost 20 to 32% more messages | current |
| [A distant voter with a new disk got no vote under load](distant-voter-got-no-vote.md) | A member is also current if it has what was committed one to two seconds ago | current |
| [Bugs found in consensus and by the simulator](early-consensus.md) | A table of early bugs, with their causes and tests | current |
| [The leader gave way when every disk stalled at once](election-when-every-disk-stalls.md) | The time since that commit counts too, while entries wait | current |
| [A restarted voter took its floor from a node that could not be elected](floor-that-nobody-reaches.md) | The voter copies the log up to its floor from a peer that has it | current |
| [Followers that were away in turn caused an election (0.4/raft-4)](followers-away-in-turn.md) | The count of stalls is capped by the beats at which no majority was prompt | current |
| [A follower flooded a slow link with copies of its own writes](forwarded-writes-sent-many-times.md) | The timer stays, since relays and a full intake drop batches in silence, but it sends only a small check | current |
| [A cut-off node's term kept Patroni from failing over](header-showed-a-leaderless-term.md) | Headers give the latest term that is known to have had a leader: at a start, that of the log's last entry | current |
| [Two of three voters never committed if the leader was lost during a promotion](leader-lost-in-a-promotion.md) | In format 6, the leader of two syncs the promotion before it sends it | current |
| [A leader stays on a slow uplink with a short queue (partly open)](leader-on-a-slow-uplink.md) | The followers do send that traffic, in small amounts (`health/inflow.rs`) | current |
| [A node that answered heartbeats counted as one that works](leader-that-answers-but-cannot-work.md) | Followers report their headway, and the leader judges by it (`core/headway.rs`, `leader/fitness.rs`, `leader/roll_call.rs`) | current |
| [A sound majority committed nothing behind its leader (0.4/raft-2)](leader-that-commits-nothing.md) | After 3 s without a commit the leader steps down, whatever the cause, and asks a follower that is waiting for it to stand | current |
| [One voter on the wrong disk stopped the four members that were right](lone-voter-on-the-wrong-disk.md) | A node takes itself for the stranger only if most of all who are to vote differ from it | current |
| [A peer, and the scrub, read a vast deletion in one piece](long-revision-for-peers.md) | A page of history can end inside a revision | current |
| [A long list on a busy node never finished](lost-wake-up.md) | The line stores the waker of every poll | current |
| [Writes were lost on the way to the leader, and nobody said so](lost-writes-that-nobody-reported.md) | Relays are judged like any node whose writes are lost | current |
| [Updates of members' URLs that were sent at once all passed the guard (operator-68)](moves-at-once.md) | An update names the version that it was checked against, as a removal does | current |
| [A follower whose large packets were lost kept coming back (progress-25, core-13, core-45)](mute-that-lapsed.md) | The mute ends on proof: the lost write commits, or 16 KiB of padding reaches the upstream, or the node leads | current |
| [A leader gave way because its log began a new segment](new-segment-deposed-the-leader.md) | A sync must take eight times as long as the others' commits | current |
| [No snapshot came from a peer that could not be dialled (core-15)](peer-that-cannot-be-dialled.md) | If the dial fails and the peer's own control link is alive, the caller asks on that link to be called back (`peer/callback.rs`) | current |
| [A leader that lost large packets stayed, or handed over to its neighbour](site-lost-large-packets.md) | The successor is one that the blocked followers can elect | current |
| [Slow syncs on every voter split the vote, and kept dead leases for a minute (K30)](slow-disks-everywhere.md) | The leader tells every node how long its last sync took, up to 2 s | current |
| [Resident memory doubled on a snapshot](snapshot-doubles-memory.md) | Every arena is purged once the old state is dropped | current |
| [Starved nodes abstained, so the lease clock ran on](starved-nodes-abstained.md) | A node also counts once its own clock shows that it has run for 75 ms since its last burst | current |
| [A stop beside paused voters took 20 s, and blamed the disk](stop-beside-paused-voters.md) | The next voter is called after a short wait, while earlier calls go on, and a try ends after 4 s | current |
| [A writer that waited for a watch on another node was four times slower](watch-waited-for-silence.md) | After a silence that no entry ends, everyone is told of the next commits | current |
| [A watch waits for history that only a silent member may have](watch-waits-for-a-silent-member.md) | Open by choice: every other answer is false, or loses history | current |
| [The node that was read reported its clock's steps, and not the one that dated the log](wrong-node-reported-a-step.md) | A leader watches the date that it gives to entries, after the voters have had their say | current |

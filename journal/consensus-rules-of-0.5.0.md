# The thresholds of consensus in 0.5.0

> Area: consensus. Status: current. Result: The finer rules for rounds, health, failover, membership and replicas, as released.

[Consensus](../docs/internals/consensus.md) has the design and its arguments. These are the details of `25792395`.

## A read

Linearizable reads use Raft's ReadIndex method. A node sends the leader one request for all its waiting reads. The leader confirms that it still leads with one round of heartbeats, which covers the requests of all nodes, and replies with its commit index. The node answers the reads once it has applied that index.

The leader first asks only the followers that answered soonest last time, and asks the rest after 2 ms. Each round has an id that is never reused, so a duplicate or late message confirms nothing.

From format 4 on, a voting follower usually saves one of those two round trips. It asks the leader for its commit index. At the same time it asks enough other followers for their term to make a majority with the leader and itself. All of them must be in the follower's term and have its version of the membership. None may be in a [run](../docs/internals/consensus.md#runs-and-the-restart-note) that the leader knows to have been displaced.

The follower picks its quickest peers five times a second. If they take 2 ms longer to answer than a round through the leader would, it reads through the leader instead. A learner always reads through the leader.

## Rounds

A *round* is one exchange with peers that carries all the waiting writes, or all the waiting reads. An idle node starts a round at once. A busy node waits, to gather more into each. The waits count from the start of the last round:

| The last round | The next starts |
|---|---|
| Is unfinished | When it finishes, or after 1.5 ms |
| Carried three or more requests | No sooner than 0.6 ms, or 0.2 ms for a member's own reads |
| Is either of those, and 32 reads or 8 KiB of writes are waiting | After 0.3 ms |
| Was a lone write, less than 0.3 ms ago | At once, so that a lock changes hands in one commit |

While entries wait to be applied on the leader, it spaces new entries by a third of that wait, up to 5 ms. While it cannot end leases as fast as they come due, it spaces them by 5 ms. That makes entries large enough for [parallel apply](../docs/internals/architecture.md#parallel-apply).

Otherwise a loaded leader runs 700 to 3,000 rounds a second of each kind, however many clients there are. One message usually brings a follower both a new entry and the commit of the previous one. A voter forwards its writes at once while commits take under 1.5 ms, and otherwise every 0.3 ms. While any lease exists or authentication is on, an idle leader [logs empty entries](../docs/internals/consensus.md#the-lease-clock) to move the lease clock.

While rounds carry three or more requests and commit within 1.5 ms, only a majority syncs each entry. The other followers are *spares*. They apply every entry at once, but sync only after 20 ms or 256 KiB, and acknowledge nothing before that sync. If an entry takes twice the usual time to commit (at least 1.5 ms and at most 3 ms), the leader asks the spares to sync. It then relies on whichever followers were quickest.

## Health

A node measures its log, its apply thread, its links to peers and its front end, which serves clients. A measurement that passes its limit is a *symptom*. A leader also finds symptoms in its followers, from their load reports and acknowledgements, and followers find symptoms in their leader. One table, in `health/table.rs`, gives the consequences of each symptom. If a node has several, the worst consequence applies.

| The node | Serves | Leads | In a [change of members](../docs/internals/consensus.md#membership) | [The lease clock](../docs/internals/consensus.md#the-lease-clock) |
|---|---|---|---|---|
| Awaits its vote, was removed, or has a history that contradicts the leader's | Nothing | | | |
| Has applied no confirmed read for 3 s | Only serializable reads, if it knows no leader | Last choice | | Stops if most nodes are in this state |
| Cannot get its writes to the leader | The same | | | |
| Hears no majority, or is answered over 400 ms late while another voter is not | [Sends starting clients away](../docs/overload.md#a-node-that-cannot-serve) | | | |
| Stays in that state while another voter does better, or has no read confirmed for 1.3 s while others do | Sends all clients away | | | |
| Has much worse links than another voter | Sends sessions away | | | |
| Is paused again and again, and another voter is not | Sends sessions away | Steps down, and stands late | | |
| Is one of a few slow replicas | Sends sessions away | | | Does not wait for it |
| Is 0.5 s behind | | | | Stops while the budget lasts |
| Is 2 s behind | | | | Slows |
| Is silent or recovering, or its log is stuck | | Last choice | Does not count | |
| Has a stuck apply thread | | Transfers leadership, and stands late | Does not count | |
| Is 1,000 entries and over a second behind | | | Is not promoted | |
| Leads, and its log is much slower than the others' | | Transfers leadership | | |
| Leads, and a voter in a [preferred site](../docs/sites.md#where-the-leader-is) is ready | | Transfers leadership | | |
| Leads, and the links that a majority needs are late or blocked | | Steps down | | |
| Leads, and nothing commits though a majority could go on | | Steps down | | |
| Leads, and nothing commits or no voter serves | | | | Stops |
| Leads, and a majority finds it gone, silent or late | | [Is replaced](../docs/internals/consensus.md#replacing-a-leader) | | |

A leader gives way only if a suitable successor answers. In a *transfer*, it holds up writes for at most 1 s, until the successor has the whole log. It tries that at most every 3 s. When it *steps down*, it tells the successor to stand for election at once, and does not stand itself for 3 s. Until it learns of a further commit, it then stands 1 s later than the others, and is not handed the job back.

## Replacing a leader

Followers can replace a failed leader before the election timeout. A follower that *suspects* its leader tells the other voters, and goes on following. Once a majority of the voters suspects the leader, they stop following it. They then stand for election in turn, 50 ms apart, starting with a pre-vote. Voters in a preferred site go first, and the rest wait 0.1 s more.

Without that majority, a follower stops following after 1 s of silence, or after 0.3 s if the connection was reset. Releases before 0.4.0 have only this rule.

| The leader is suspected when | Another leads after |
|---|---|
| Its connections have closed, and its peer port refuses a new one | 20 to 100 ms |
| It has been silent for 325 ms more than its usual gap, which is 100 ms if it is idle | 0.33 to 0.43 s |
| Its answers were overdue for 0.9 s out of 3.2, not counting its longest silence, while a majority answers this follower promptly | Under 3 s |

While it is silent, a leader that is short of CPU looks like one that is frozen. But a shortage usually begins with smaller delays. So a follower waits at least eight times the worst *lateness* of the last 10 to 20 s, and at least as long as three of its own syncs take, up to 1 s in all. Lateness is:

- how long the leader's consensus thread, or the follower's own, was kept from running;
- how far a gap between the leader's messages exceeded a heartbeat;
- the same excess for a leader that was replaced, and was then heard again within a second.

During its first 2 s, a node waits the whole second. If `--election-timeout` is set, a node always waits that long for a silent leader. A late leader's answers must then also be overdue for that long, less one heartbeat.

While they vote to replace a late leader, followers drop its messages, for 1 s at most. Two rules of the next section apply here too: heavy traffic excuses a late leader, unless its process has been paused, and a late leader is replaced at most once in 30 s. That limit is lifted while the leader's predecessor still pauses as a follower, since the pauses then did not come with the job.

A voter that has cast its vote supports no other election for 0.45 s. That gives a distant winner time to be heard before another node challenges it.

## A leader with a bad link

A leader gives way if the answers that it needs for a majority are 200 ms overdue for 0.9 s out of 3.2 s, while another voter gets prompt answers. Each further stall in that period counts for an extra 0.1 s. Those answers must have been overdue together for a fifth of that time, so followers that are away in turn do not count. Leadership moves for this reason at most once in 30 s. The successor stands once it has synced the last entries, and waits one heartbeat for any that are on their way.

An answer is due one round trip after its probe, or after 200 ms if the round trip is longer. So round trips of up to 300 ms do not count as a fault, and neither does a sudden change within that range. Round trips of 400 ms or more do, if another voter is closer to a majority.

Answers are also late when the leader's own traffic fills its link, and a new leader would not help then. So the leader compares what it sends to peers and clients with its known capacity. That capacity is the most that it has sent for 3.2 s without being late, and at least 100 Mbit/s. As its traffic nears that capacity, the limit of 0.9 s grows towards 3.2 s. At nine tenths of it, the leader does not give way at all.

Load alone can therefore move the leadership only if the link carries less than 100 Mbit/s, or much less than it did before. The cost is that a leader which is as busy as it has ever been stays on a bad link until its traffic falls.

## A leader whose work stands still

Heartbeats need neither a disk nor a large packet, so a leader can send them while it does no useful work. Each follower therefore also reports its own progress, and the leader compares.

| The leader | Gives way when |
|---|---|
| Its log does not sync | That has lasted 1 s, and the others commit eight times as fast |
| It applies nothing, as when its data disk hangs while its log disk works | That has lasted 2 s, and another voter has applied more. In the last 15 to 30 s, that voter must not have waited a quarter as long to apply an entry or to seal a history segment |
| Its links lose only large packets | Every majority needs a *blocked* follower. That is one which no byte of an entry has reached for two election timeouts, and at least 2 s. Or for 2 s its reports have come, and none of its writes. The limit of once in 30 s applies |
| Its uplink is slow | A follower also counts as blocked if entries have been reaching it over 0.3 s late for 2 s, and it has then sent padding to a majority four times as fast as the leader sends to everyone. The leader must be sending under 25 Mbit/s |
| Nothing commits, whatever the cause | That has lasted 3 s, or four of its syncs up to 20 s, and a majority is not the cause. The wait doubles each time that it gives way with no commit in between. The limit of once in 30 s does not apply |

For the last row, the leader counts itself if it has synced, and each follower that synced in the first quarter of the wait or has been sent nothing for 2 s. If one of those hears a voter that the leader does not, it also counts all that it does not hear.

If the blocked followers are a majority, the successor is one that they can elect by themselves, whatever its site. A follower that is not blocked may share the leader's faulty uplink. A voter that has stepped down for its links in the last 30 s is the last choice.

If the link of a follower or a replica loses its writes in that way, or those that it relays, or if they reset the connection, the node is told after 2 s. It then serves no client until the lost write commits, or until a large test message gets through. It sends one twice a second. A replica also changes its source, and takes the former one only as a last choice until such a message reaches it.

A member is *stuck* if it has applied nothing for 2 s while entries wait. It is also stuck if it has acknowledged nothing while more entries commit, for 1 s or for four of the leader's syncs, whichever is longer. A stuck member does not count as up in a [change of members](../docs/internals/consensus.md#membership), and is the last choice as a successor. A voter that cannot apply stands for election 1 s later than the others.

## The lease clock

In this table, *one sync* is the time that the leader's last sync took, up to 2 s. A write may wait for two such syncs before its node counts as behind, so disks that are slow but steady do not hold the clock. A node's *pace* is the clock speed that would keep its apply thread 90% busy. It is lower while entries wait for that thread.

A node *has clients* while a client is connected, and after it has granted or renewed a lease, for that lease's TTL or a minute, whichever is shorter. The leader counts a node once that node has reported for 75 ms, or from its second burst if it runs only in shorter ones. A replica that changes its source stops counting at the former one as soon as it or the [topology](../docs/internals/consensus.md#replicas) says so, however late its old reports arrive.

The slack is normally 150 ms. A node whose renewals commit slowly asks for twice the time that they take, up to 5 s. That leaves out a pause of the node or a time without a leader, unless another came in the 10 s before. Once they take 300 ms, it asks for four times that time for any lease that keeps being renewed less than 750 ms apart. The node may then answer a [repeated renewal](../docs/overload.md#repeated-renewals) without logging it, with the same promises. The slack of such a renewal is what the lease has left beyond one TTL, and is at least 150 ms.

## Limits

| What | Cap | When it is reached |
|---|---|---|
| An entry, message or read from disk | 1 MiB | It is split. A larger batch travels alone. |
| Unacknowledged by one peer | 8 MiB; 256 appends | The sender waits. |
| A node's own uncommitted batches | 32 MiB | New ones are refused. |
| Batches waiting at the leader, or at a relay | 32 MiB | They are dropped, and their origins send again. |
| Entries unsynced, uncommitted or unapplied | 32 MiB each | The leader stops logging. A follower drops appends, or leaves entries on disk. |
| Committed entries in memory | 32 MiB | Older ones are read from disk, off the consensus thread. |
| Members, learners included | 32 | The addition is refused. |

If a peer needs entries that have been trimmed from the log, it is told so, and fetches a snapshot itself. With `--site` it first asks a node in its own site, and waits up to 1.2 s for the [topology](../docs/internals/consensus.md#replicas) to show one. After three requests to its leader or source, it sends every second request to one of the voters.

## Membership

A node's Raft id is not its member id. It is an *incarnation*, which names one log of one member, so a member that loses its log returns with a new one ([rule 1](../docs/internals/consensus.md#old-and-empty-disks)). Operators and clients see only member ids. The leader makes these changes by itself:

| When | The leader |
|---|---|
| A new incarnation answers at a member's peer URL, and that member's other incarnations have been silent for an election timeout | Admits it as a learner |
| That learner has caught up, and the member's voter is still silent | Retires the voter, and then promotes the learner in another entry |
| The voter answers at that URL again, and the learner is silent | Drops the learner |
| Every member knows a newer format, and no older member or replica has reported for three election timeouts | Raises the cluster's format. Older releases are refused from then on, except when they ask whether a stranger is their successor. Incarnations are admitted only from format 2 on |

A member that is added as a voter also begins as a learner, so it counts towards a majority only once it has caught up.

An operator may send a change of members to any node. The leader checks the change, and logs either the whole new membership or a refusal. Changes take effect one at a time, when they commit. The leader refuses:

- an id or peer URL that is in use;
- the promotion of a learner that is over 1,000 entries and over a second behind;
- any change after which fewer than a majority of the voters would be up and recovered, apart from adding a second voter. A voter counts as up only if it is not [stuck](../docs/internals/consensus.md#replacing-a-leader), and syncs an entry that was logged after the request. Writes wait during this check: three heartbeats for a silent voter, and an election timeout or four syncs for one that answers;
- the removal of the leader, unless another voter hears a majority without it.

The leader of two voters syncs the promotion of a third before it sends it. So the other voter knows that it is committed once it has synced it, and goes on with the third if the leader is lost.

A leader that removes itself hands over its leadership. A removal or a promotion is acknowledged once a majority of the new voters has recorded on disk that it committed. A removed member stops only then, or after any later change, so leave it running until it stops. One that was away learns of its removal from any peer. A learner that the leader promotes by itself serves clients once it has recorded on disk that its promotion committed.

## The survey and runs

During a change of members, the rule must also hold for each set of voters that may be or have been in force:

- If an answering log holds a newer change, for the voters with any started learner, and without any one voter.
- Until the last change has *settled*, for one voter more or fewer. A change has settled once an entry logged after its commit has committed too. Until then, a majority of the former voters may hold entries that half of the present ones lack. An idle leader logs an empty entry to settle a change.

The survey is safe because any three of the other four voters overlap every majority that the node was part of. So its floor covers each entry that it helped to commit. An old acknowledgement that is still in the network can count only for a leader that has answered the survey, or that the fence has cut off. And every election starts with a pre-vote whose term a majority syncs, so the answers show each term in which the node can have voted.

The floor may come from a node that cannot be elected, which would block every election. So after two election timeouts without a leader, a node lowers its floor. It leaves out entries that cannot have been acknowledged to a client:

- entries that a leader did not commit before it stepped down;
- entries that a follower with a stalled disk has not synced;
- entries that contradict what a majority has committed.

Any other entry may be a write that this node has forgotten. So the node copies the log of a peer that holds it, up to the floor, and then stands for election itself. It fetches a snapshot first if that log is trimmed. It takes each piece, of up to 8 MiB, only from a log that is more up to date than its own, and acknowledges none, so it loses nothing that it has helped to commit. If a piece does not come, it also asks for it in slices of 512 bytes, which pass a link that drops large packets. It keeps waiting only while no such peer can send the entries.

### Runs and the restart note

A process that restarts without a reboot can prove that its log is whole, and then needs only a bare majority. A *run* is a stretch of time in which a log has lost nothing. The log stores its run's number and a count of its writes. A sound node copies both to its *restart note*, a file in the machine's memory, after each sync and before it acknowledges anything. A run's first note waits until the term and the vote that its survey left are synced. If a starting process finds that its log has the note's run and at least the note's count, it continues that run. Otherwise it syncs a higher run number, and names that in its survey.

Runs also keep a clone and its original from both voting. Before a peer answers a survey, it records the asker's run on disk, unless its disk has stalled. From then on it ignores that member's earlier runs, which are *displaced*. Survey answers and votes pass these records on, so no candidate wins with the vote of a displaced run. Probes between followers carry the sender's run, so a node hears at once of a record that only another follower has. From format 6 on, an answer names its sender's run, so the asker can discount an old log whose node does not know that yet. Also from format 6 on, a copy first surveys without having its run recorded, and repeats that in earnest only if it could pass. So a copy that only waits does not displace its original. A node stores the runs of at most 19 peers.

A node that hears of a later run of its own log repeats its survey, and the operator can then vouch for it only with `vouch --despite-later-run`. But a run with the same number as one that witnesses have passed can never have taken part, so the node then needs only a majority. The rule also covers an old note that was left on one machine while the volume ran on another. A log whose disk was detached begins a new run, even if no peer knows of a later one.

## Replicas

A replica is not a member, and no commit waits for it. It copies committed entries from one *source*, which is a follower or another replica. Its batches, reads and load reports travel to the leader along the same path, and each node on the path merges them with its own. The leader exchanges messages only with members. So a replica adds little to the leader's work: its listing, and about 30 bytes in the log for each batch.

Twice a second, each node sends a *listing* towards the leader. It gives the node's URLs, source and sessions, and whether it serves or is slow. The leader combines the listings into the *topology*, and sends that back to every node. While a node with clients is silent, it also sends one within a heartbeat of hearing that a replica has changed its source. The topology holds at most 1,024 nodes, and drops a node after 1.5 s of silence. It is not written to the log. Without a leader, each node keeps the last topology that it received.

In the topology, the leader assigns a source, or *place*, to each replica that lists a majority of the voters. It arranges replicas in tiers, with four under each member and two under each replica, and fills each tier evenly before it begins the next. Each [site](../docs/sites.md#traffic-between-sites) has its own tiers. Replicas keep their places where they can. A free place goes first to a replica that has lost its source, and then to one that feeds no other. A new leader waits a second for listings, and starts from the places that its predecessor assigned.

A replica that feeds others is a *relay*. Each replica lists how long its own network queue and pauses have held messages up, at worst over the last 10 to 20 s. One with a delay of 30 ms or more changes places with a replica in a later tier that feeds nobody and has under half that delay. A relay counts as 500 ms slower if a replica has left it for being slow, and has kept up since.

A replica ranks possible sources in this order: its place, the nodes in `--replica-of` that it is connected to, other members, and the leader. When its source fails, it at once picks another at random, from the best of the last three ranks that has an untried node. A source fails if it:

- is silent for five heartbeats, or resets the connection;
- confirms no read for two election timeouts;
- sends nothing for two election timeouts while the replica is behind;
- is itself fed through this replica, or is eight tiers down, below which no write is relayed.

While its source has a lower rank than another node, or is not serving, the replica asks one other node each heartbeat whether that node is ready. It moves only to a node that is current, has the next entry that it needs, and is not fed through this replica. If such a move soon fails, the replica stays with the next source that works for five to ten election timeouts.

A replica also looks for another source, other than the leader, if its source is slow. That is the case if committed entries take two election timeouts to arrive and the replica is not catching up, although its own threads and disk keep up. It then avoids the slow source for 20 election timeouts, and for twice as long each time that this recurs. A relay that the leader chose gets only 0.75 s. A replica that is behind catches up before it goes to a relay, unless its source is slow or not ready.

A node that already feeds four replicas accepts a move by others only five times a second, and only while its network queue is under 10 ms. With a longer queue it accepts one replica every 2 s that has stopped serving in its place, while most others serve and all that it feeds acknowledge entries within 0.3 s. One that has stopped serving elsewhere must first have asked for 8 s, in which no fewer came to lag at its source. A replica whose source has failed comes without asking. If the queue is longer and most of the node's own four take 0.3 s to acknowledge entries, it feeds only those until they have caught up. The others then return to relays as those become ready. A new feed may have 128 KiB in flight, which grows by what is acknowledged, up to 8 MiB.

A *load report* tells the leader how many nodes need the lease clock at each speed, so its size does not grow with the number of replicas. A node sends one every heartbeat, or after 10 ms if it has changed. A slow or dead replica delays expiry only within [the same bound](../docs/guarantees.md#how-late-a-lease-can-expire) as a member does.

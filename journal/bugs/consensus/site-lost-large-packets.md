# A leader that lost large packets stayed, or handed over to its neighbour

> Area: consensus. Status: current. Result: The successor is one that the blocked followers can elect.

**Found by** a tester's scripts that drop only full-sized packets between real nodes: `0.4/core5-2`, `0.4/core5-3` and `0.4/core5-1`.

**How it showed.** Voters were placed 2 + 2 + 1, and the uplink of the leader's site dropped large packets.

- `0.4/core5-2`, outwards or both ways: nothing committed for 100 s. The site's two voters handed the lead to each other ten times.
- `0.4/core5-3`, inwards, with that site preferred: the other three committed no write of their own. The two traded the lead every 31 s.
- `0.4/core5-1`, with no sites: the leader lost entries to some followers, and the writes of the rest. It stayed, and no follower served.

**Cause.** A successor was ranked by its health, its site and the length of its log. The neighbour behind the same uplink is best in all three, since large packets still reach it, and probes and votes are small. Nothing remembered that it had just failed in the same way.

In the third case, a follower that got no entries counted as blocked only while commits had stalled. They never did, since the other followers took entries.

**Fix.**

- A follower that the blocked followers could elect by themselves comes first as a successor. That takes a majority of them, and a log as long as theirs, since the leader's side has longer ones.
- A voter that has stepped down, and knows of no commit since, ignores a request to take over and stands 1 s late. That covers what a leader cannot see: a voter that it does not hear, or the length of logs that it has never matched.
- A follower that gets nothing is also blocked once it has lacked committed entries for 2 s.

A search of 600 random sets of such links, at one or two machines in the stories' cluster, then found three in which two faulty machines still traded the lead. Each committed what the other had logged, so neither had failed. Now a voter whose probes say that it has lately given way is the last choice after a step-down. In that search no stall now lasts over 5 s.

The majority now commits after 2.2 s in all three scripts. No message or stored byte changed.

**Rejected.** Preferring any blocked follower: if they are no majority, the fault is likelier theirs, and such a leader would log entries that no majority can get or outvote. Counting a follower as blocked as soon as it lacks a committed entry: an idle one also reports that it gets nothing.

**Cost.** A voter that has just stepped down, and has the only log that can win a later election, wins it 1 s later. A step-down now also doubles that voter's wait in a standstill, until something commits. If one follower of two cannot send large packets and the other cannot receive them, the leader cannot tell that from a fault of its own. It gives way once in 30 s, and commits stop until the lead is back.

**Left.** A leader gives way for blocked links at most once in 30 s while anything commits. So if the lead passes to a second faulty machine, most nodes may serve no writes for that long: 18 of those 600 cases. A preferred site whose uplink loses large packets only outwards looks ready while it forwards no large write. It then gets the lead back, with the usual backoff, and loses it again after 2 s.

**Tests.** `large_packets` in the consensus stories.

# A node that answered heartbeats counted as one that works

> Area: consensus. Status: current. Result: Followers report their headway, and the leader judges by it (`core/headway.rs`, `leader/fitness.rs`, `leader/roll_call.rs`).

**Found** by the members and storage testers' scripts: members-3 and storage-14 (a hung data disk), members-4 (large packets lost), members-5 (a removal counted a full disk), and core-2 (a removal of the leader left voters that were cut off from each other).

**How it showed.** In each case a healthy majority committed nothing until somebody killed the leader, or for good.

**Cause.** The leader gave way only for a stalled log or late probes, and a roll call took a heartbeat for proof. None of those needs the data disk, a large packet, or a link between followers.

**Fix.** Followers report their headway, and the leader judges by it (`core/headway.rs`, `leader/fitness.rs`, `leader/roll_call.rs`).

- *Apply.* A leader that has applied nothing for 2 s hands over to a voter that is past that entry. Standstill alone would pass the job round when all disks are slow, so the wait must also be four times the longest that this voter has lately waited, for apply or for a seal.
- *Links.* A padded probe would miss a link that drops only still larger messages, and an assumed rate would depose leaders on slow links. So the socket's reader says when pieces of a long message are coming, and a link is blocked only when no byte has come for 2 s. That holds for entries going out and for writes coming in.
- *Changes.* The roll call logs an entry and counts those who sync it. Probes name the voters that their sender does not hear, and a leader is removed only if another hears a majority.
- A stuck member is not `Down`, so it is never retired for it. It is not promoted, is the last choice as a successor, as is one that is recovering or does not serve, and stands an election timeout late.

**Cost.** Each change of members takes one more commit, and removing the leader up to 0.2 s more. One that is refused for a voter that answers but does not sync holds writes up for a second. Followers of older releases report nothing: a stuck leader waits 20 s for them, and a blocked link is not noticed.

**Tests.** `stories/headway.rs`; `LeaderWhoseDataDiskHangsStopsNobody` and `LeaderWhoseLinkLosesLargePacketsStopsNobody` in the fault tests. The simulator deals `StallData` and `Narrow`, and demands progress beside a lame leader.

# A leader with a bad link

## The problem

With 35% loss, or 850 ms of delay, on what it alone sent, a leader led for the whole 40 s of the fault. Heartbeats
still came within the election timeout. Healthy followers stopped answering, one for 19 s.

## The options

| Option | Verdict |
|---|---|
| Followers stand when commits are slow | Not built. Slow disks look the same, and it undoes what the pre-vote is for |
| The leader leaves when its round trips are long | Not built. It cannot tell its own link from everyone's, and would flap |
| The mesh's pings | Not built. They are outside the core, so no story could test the rule |
| Voters probe each other, and compare | Kept. It costs each voter two small messages to each other a heartbeat |

A mean of the delay would let one gap of 900 ms depose a healthy leader, so beats are counted instead: 12 overdue
of 32. Unanswered probes are counted rather than timed, so the leader's own pauses do not count against its links.
A follower's own pauses do count against it. Otherwise starved followers, which find their answers waiting when
they wake, would look better linked than a healthy leader.

The leader steps down and tells its successor to stand. An orderly handover waits for the successor to hold the
whole log, over the same bad link, within one election timeout.

A flood that fills the leader's uplink looks like a bad link, and would follow the job. So leadership moves at most
once in 30 s. That one election can still come of load, if the leader's pings queue for 200 ms and another voter's
do not. A second leader whose link goes bad within the 30 s keeps the job until they are over.

## Numbers

`TestLeaderWithABadLinkGivesWay`, one run of a debug build: another node led within 2.2 s under delay, and 3.7 s
under loss. The release still led after 7 s in both. The loss there, and in the stories, is a model of TCP's
stalls and not lost packets.

# A leader with a bad link

> Area: consensus. Status: current. Result: A leader whose answers are overdue gives way to a better linked voter.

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

It came once on separate machines, 6 s into the restart of 40,000 Go clients after a power cut, while the host withheld up
to half a core from each node. That build also retransmitted sooner on peer links, which was then reverted. Writes
paused for 1.2 s and no session was lost. The leader was sending 38 to 90 MB/s, and the kernel sent up to 3% of its
packets again. In the two runs with real loss it sent 2 to 5 MB/s.

## Telling load from a bad link

| Option | Verdict |
|---|---|
| A higher threshold for everyone | Not built. A full link can be late at every beat |
| Fall silent, and see whether the delay goes | Not built. It is the only sure test, but it stops all clients, and the kernel already holds their bytes |
| Count the kernel's retransmissions | Not built. It sees no delay, and a full link drops packets too |
| Stay while sending over half of the best rate | Not built. With 35% loss the leader's bytes fell by less than half |
| Ask for more overdue beats the fuller the link may be | Kept |

Three stories hold it: a link filled at three capacities, a storm whose link is late half of the time, and a bad link at 72%
of the best rate. The first two fail without the rule. The storm's rates are from the run above, but its beats are a guess.
With that in place an idle leader needs only 9 beats, one more than the longest gap that causes no election. By a model of the
fault test's stalls, 12 beats took over 5 s in 5.6% of 10,000 runs, which also made that test fail now and then; 9 beats did in 0.13%.
On separate machines, with real loss, it then took 4.9 s, and no session of 2,000 was lost. So each stall after the first now counts
one beat more, and a voter's claim to be well linked lapses after two heartbeats rather than a second. In the stories' model of loss,
another node led within 5 s in 199 of 200 seeds, against 195. With every link lossy the leader gave way in 1 of 100 seeds, and in 51 with the older claims.
A link that is limited by packets, and has once carried a snapshot much faster, looks emptier than it is.

## Numbers

`TestLeaderWithABadLinkGivesWay`, one run of a debug build: another node led within 2.2 s under delay, and 3.7 s
under loss. The release still led after 7 s in both. The loss there, and in the stories, is a model of TCP's
stalls and not lost packets.

## The former leader's own clients

On separate machines, with 2,000 Go clients that knew all five nodes and 35% of the leader's packets lost, it gave way in
under 2 s, and yet two clients gave up their sessions of 8 s. The node had stayed in every rotation, since loss makes no
queue. One of the two began after the fault, and lost its session 7.8 s after the grant. The other lost it 1.2 s after the
node, stalled for 3 s, had ended its streams. The clients did not record which node had their renewals, so the
cause is inferred from those times. A third of a TTL, 3 s to notice, two of the client's pauses of 0.5 s and one
stall of TCP add up to 8 s.

| Option | Verdict |
|---|---|
| Stop serving | Not built. A client that knows only that node would lose a service that still works |
| GOAWAY | Not built. It moves no stream, and a handshake over such a link takes seconds |
| End a stream whose renewal is slow | Not built. Where all are slow, none would ever be answered |
| Greet late, and end a stream just after an answer | Kept. The probes above already say when, and a false alarm costs no renewal |

Watches stay where they are, and are late. Replicas send no probes, so they do none of this.

One run after the change, in which the same loss fell on a follower, so the two do not compare exactly. It said so after
3.6 s. Starts had a p99 of 0.3 s from the tenth second on, against 3.9 to 7.1 s, and 19 calls timed out, against 247.
One session was still given up, 8.3 s after the node noticed. So its last answer came just before that, and the next
most likely never got through: at 35%, one packet in 200 is lost five times running, which takes TCP over 6 s. Ending
idle streams at once would give that packet up to 2.7 s more, and was not built.

I concluded that only the client could do better. That was wrong: the 6 s are TCP doubling its wait, and Linux has an option
not to. I tried it on 3,000 connections through a TUN device that dropped 35% of the server's packets, one answer of 60 bytes
on each, three runs for each row. A session of 8 s has 5.3 s for the answer.

| The server's sockets | p99 | Later than 5.3 s, of 9,000 |
|---|---|---|
| BBR, this kernel's default | 1.7 s | 9 |
| BBR and `TCP_THIN_LINEAR_TIMEOUTS` | 1.7 s | 10 |
| BBR and `TCP_RTO_MAX_MS` of 1 s, which needs Linux 6.15 | 1.7 s | 1 |
| CUBIC | 1.7 s | 14 |
| CUBIC and linear timeouts | 0.8 s | 0 |
| Reno and linear timeouts; kept | 0.8 s | 0 |

The first row matches the sessions lost. The option did nothing at first because Linux ignores it during the first slow start,
which a quiet connection under BBR never leaves. CUBIC may be closed to a process without privileges, and Reno never is.
A write also costs 3 to 5% less CPU under Reno than under BBR. The price is up to six more packets to each dead host, and a
slower recovery from loss for a large transfer over a long path.

The drill's `bad-link` had a ready p99 of 6.6 s, which is a whole start over the late link. A stream was ended only when no
renewal was pending, and the drill repeats one every 500 ms until all are answered, so with answers 850 ms late it was never
sent away. Repeats of the renewal that was just answered now do not count.
In one pair of runs with 3,000 instances on a crowded machine, the p99 of each second after the change of leader fell from 5.6 s to
2.7 s, and that of the whole run from 7.5 s to 5.7 s. The rest is those who start before the leader has given way, and asking a busy
leader for more evidence made that longer: 3.3 s against 2.2, and 4.0 s at the full fleet's rate of starts.

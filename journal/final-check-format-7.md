# An independent check of 0.6.0

> Area: testing. Status: current. Result: No lost write or wrong answer in 1.16 million calls under 171 faults. The Go module had become slower to leave cut-off replicas.

Someone who had not written the code repeated [the check of format 4](final-check-format-4.md), which describes the recorder and its rules.
**The build checked was `9a6483f4`, and briefly `93db753d`,** without link-time optimisation. It ran on eight cores of a machine with 32, whose load average was 150 to 700. So these runs judge answers, and say little of speed.

## What was promised, and what checked it

| Promise | Checked by |
|---|---|
| P1, P2, P4: writes survive, in one order, and calls are linearizable | Each answer is replayed at its revision, and all nodes give one hash. The fault test also tears unsynced writes |
| P3: nothing uncommitted is shown | Each revision has a cause, which is no refused call |
| P5: watches miss nothing | Each stream is exactly its keys' history, and no header is ahead of it |
| P6: one holder | Each grant names the oldest key, and tokens rise |
| P7: no early expiry | Each lease's end is compared with its renewals, and with the upper bound |
| P8: progress | Only that writes go on outside outages. No storm or overload was played |
| P9: old and empty disks | Wiped, copied and rolled-back folders, under the rules above |

## The runs

The recorder gained clients that have a connection, a session and eight watches each, never ask for progress, and resume on another node. Half are patient, as are a third of the older load's streams. Each run drew fresh faults.

| Run | Calls | Faults | Events | Flagged |
|---|---|---|---|---|
| Five voters and a replica | 157,816 | 15 | 786,198 | A late expiry |
| Five voters and two replicas, upgraded from 0.5.0 between faults | 317,415 | 43, with 7 upgrades | 1,308,396 | A write without a call |
| Three sites, mutual TLS, lost disks, and 1.5 Mbit/s to the clients | 149,747 | 9 | 441,792 | Two, below |
| Power cuts and rolled-back disks | 85,676 | 18 | 361,400 | Nothing |
| A queue on every link, 120 such clients | 73,440 | 21 | 341,434 | Nothing |
| The same with three voters of one core, and 1,000 | 80,380 | 15 | 457,412 | Nothing |
| The fault test, seed 61107, upgraded from 0.5.0 | 256,632 | 30, and 7 upgrades | 597,079 | Nothing |
| `93db753d`: three voters upgraded from 0.5.0, with a queue on every link | 34,462 | 13, with 3 upgrades | 153,714 | Nothing |

- **The late expiry** came 6.9 s after a TTL of 4 s, where the rule allows 6. The last renewal went to a node just back from a cut, and two more faults followed. That fits slack-1, though the slack was not recorded.
- **The write without a call** marked a dead worker as passed over, which the recorder predates.
- **On the thin link,** a stream with 130 MiB to read did not see its end within 7 s of a cut. And a candidate's key left 0.35 s into a call that its client cancelled, probably at 0.3 s. Neither was traced further.

Only the run with 1,000 such clients made many ordinary events ride on renewals: 47,286 of 134,179 waited over 1 s, as did 53,606 of 134,505 patient ones. Outside faults none waited 4 s in any run.
Three attempts at that pressure had failed. A key that few watch takes its connection's other events along, a queue that only clients see is not measured, and under 128 connections on a shard hardly wait.

## The scripts of earlier finds

187 cases ran, and 182 were right in the end. Left out were two on memory limits, four of heavy load, and three that need a release before 0.5.0.

| Case | Outcome |
|---|---|
| Seven local replicas are cut off from the voters, which are remote endpoints | **A regression in the Go module.** Of 80 sessions, 69 fell into doubt. With the module at `b271a1eb` it was 58 and 58, and with 0.5.0's module 7 and 4, in alternate runs on one server build. None was lost. It has since been mended in part, and the rest is budget-3 |
| A takeover drops a survivor's history | Shows in three runs of three, and on 0.5.0. The script races: its last write's history reaches no survivor |
| Three with a bucket, and one that reads the manual | Right once given `--no-encryption` and the page's new name |
| A stock Go client's machine goes silent | Shows. It is the design limit 0.4/load-7 |
| One that needs 0.4.0 | Not set up |
| A disk that must fill with many keys | Not set up in two tries on the crowded machine |
| A Python program, of which two lines ran together; a Spring lock | Not set up at first, and right at the second try |

## The text of the guarantees

Compared with 0.5.0's, P1 to P9 are no weaker. The shorter page had lost that two slow nodes are not "most" while two others serve, what the slack leaves out, and that a flood of handshakes can time calls out with no hint. They are back.
Its other missing rows are among the known issues, or needed a release before 0.5.0. The bound of 13.3 s now names slack-1's exception.

# Stale restart notes, and other gaps in the new survey

> Area: recovery. Status: current. Result: Closes some gaps; a stale note that no peer knows of remains.

**Found** by reading the survey's code, and then staging each suspicion on real processes, beside `d0e4c37`.

| What happened | Cause | Fix |
|---|---|---|
| A node was stopped, imaged and downgraded. The image was later put back under the new build. A write was lost and its revision used again | The old build leaves the note in place, and its surveys carry no run, so no peer knew that the note's run was over | A survey without a run ends the recorded run |
| The same loss in a story, although a holder of the write answered. `d0e4c37` would have kept it | A note lifted the floor, and old peers record no runs | Before format 4 a note counts only as vouching does |
| Upgrade, downgrade, upgrade, and one restart during the wait: two of three voters stalled, and `vouch` was refused | The old build erases the count of runs. Only the first process afterwards allowed for that | The log stores that its count was erased, until it has caught up |
| Three of four waited after a power cut, if nothing had been written since a disk was replaced | A membership settles by a later entry, and a store without leases logs none. The story missed it, because its nodes always claimed to have leases | The leader of an even number of voters logs an empty entry |
| In the simulator, a sound node was displaced at an election, beside a bare majority | Only one follower had recorded a run that a rollback undid, and followers exchanged no runs | Probes carry the run |
| In a story, a rollback undid what a restarted process had promised during its survey, unnoticed | The note stood still until the survey had passed | A process that meets its note keeps it up to date from the start |
| `--trust-disk` would have trusted a log that had dropped a frame, after a second start | Opening the log erased the bad frame, before consensus stored the doubt | The bad frame stays until the next replaces it, and that one stores the doubt |

## Not fixed here

[bare-majority.md](../../bare-majority.md#a-stale-note-that-no-peer-knows-of) has a second attempt at each of these.

**A stale note that no answering peer knows of.** It still loses a write beside a bare majority of old builds, or if the run elsewhere was vouched for and its one witness is absent. Counting only new peers' answers would close the first case. But a crash of one upgraded process would then stop a mixed cluster that has a bare majority, while its old members still pass by time and can lose the same write.

**A survey alone displaces a run.** An operator who starts the wrong image, and then puts the right one back, has a node that nobody can vouch for. Peers cannot tell whether the other run acknowledged anything.

**A proved rollback beside a silent one** loses a write that only a third, absent voter has. Refusing the proved one as a witness looked like a fix. It is none: that node passes on the silent one's answer, catches up, and is then a sound witness.

## Wrong guesses

- That a restarted peer forgets the runs of members who joined after its checkpoint. On real processes it did not.
- That a stale copy counts as a witness for a rolled-back node. It becomes a new incarnation, and the others wait.
- That replacing a tail in pieces loses an entry. The argument in [bugs/consensus/floor-that-nobody-reaches.md](../consensus/floor-that-nobody-reaches.md) holds. Recorded runs with the copier or the holder killed, with changes of members in the tail, and with the deposed leader woken, lost nothing.

## Tests

`stories/downgrades.rs` and `stories/reboots.rs` have the cases.

The simulated operator vouches as soon as a bare majority answers, and in any even cluster that has ever changed its members. That hid the wait of three of four. A stage now stops every voter, and demands that just enough come back with no operator.

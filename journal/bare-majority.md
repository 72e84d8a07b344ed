# A bare majority never passes the survey by time (K1, K6)

> Area: recovery. Status: current. Result: After a reboot, a bare majority waits for another voter or for the operator.

## The problem

A node that had heard from a bare majority for 3 s took part. The known issues called the resulting loss incurable, and it looked rare. It was not: machines seldom boot within 3 s of each other, so after a power cut the first three of five took that pass as a rule.

Five voters were killed just after a write that three had synced. One of the three lost it, by a rollback in place or by one damaged byte in its last frame. The other two booted 8 s late. In 6 runs of 6 the write was lost, its revision was used again, and no node stopped. A block-level clone used the same pass to make a second majority (K6).

Three rebooted voters of five cannot tell this from a harmless power cut. So either P8 or P9 gives way there, and now it is P8.

## Options

| Option | Result |
|---|---|
| A longer timer | Loses the write when a machine is later still |
| No timer, and only sound nodes are witnesses | After a power cut nobody is sound, so one dark machine would stop the cluster |
| No timer, and every answer counts | Four of five pass in 0.4 s. But a process that is killed beside two dead voters waits for ever |
| A mark of a clean stop, or a count of starts, on the disk | Goes back with the disk |
| **No timer, every answer counts, and a note in memory** | Chosen |

Counting every answer assumes one old disk. The old rule covered two, but only if the fifth node answered within 3 s.

## The note

**What it holds.** My first idea was the term and the last synced entry. But a new leader may replace a follower's tail with entries of a lower term, so the last entry can fall on a good disk, and a kill between that sync and the note would look like a rollback. The log counts its writes instead. The count sits in each frame's opaque bytes, so it costs no sync.

**Stale notes.** A volume may run on another machine, or under an older build, and come back rolled back. So the note also names a *run*, which begins at each start without a note. An older build erases the run from the log as it starts. A run on another machine is known to the peers.

**Where.** `/dev/shm` needs no root, and a pod's survives its containers. The shipped unit has `RemoveIPC`, which empties it at each stop, so the unit uses a preserved `RuntimeDirectory`. A replaced pod loses the note, and only a host's folder would keep it, which the `restricted` policy forbids. A second volume would be allowed, but a snapshot could roll both back together. The file is named after the data folder's inode, so a clone on the same machine does not find it.

**Cost.** One `pwrite` of 24 bytes for each sync: 0.68 µs in a loop of a million. A mapping would save that, and need unsafe code. Each frame grows by 90 bytes with five voters, and frames are padded to 4 KiB.

## Runs

Peers sync the latest run of each member, and ignore earlier ones. Three things were not obvious.

- **A record at the witnesses is not enough.** With five voters, a candidate that never heard of the clone can win with the original's vote and a witness's. So votes carry the records. Without that, `an_original_elects_nobody_once_its_clone_has_taken_part` fails.
- **A dead run's late survey could shut out the live one.** A node syncs its run before it announces it, so only a rollback can make a dead run the higher one. The live node is then told, and surveys again.
- **Records must go with their members.** At first a peer kept that of a retired incarnation and never updated it, so that log dropped every answer when it came back. An existing story caught it.

## Even sizes

Half of an even number of voters meet every majority that the asker was part of. I expected it to be enough that no answering log holds a newer change of members. The last change matters too: the former voters can commit later entries together with it, and half of the new voters may hold the change and lack those. So a membership has to *settle* first, by the commit of an entry that its leader logged after it knew of the change. Heartbeats spread that, and the log stores it. A second, empty change of members would have proved the same, but other rules count versions.

## The operator's word

A waiting cluster logs nobody in, and a node's own access rules may be what was rolled back. So `tidewater vouch` is no call. It creates a file in the data folder, and whoever can do that could replace the log. It holds for one process of one node. `--trust-disk` brings back the timer, except for a log that has dropped a bad last frame. Neither counts for a log that is known to be old. The log stores both doubts until it has caught up, since a second start would find it clean.

## Results

From the start of the processes to the first commit, with an empty store: the range of 10 runs on 4 cores of a busy machine. The new build was a debug one, and `d0e4c37` a release.

| Case | `d0e4c37` | Now |
|---|---|---|
| Power cut, all five back | 0.09 to 0.13 s | 0.09 to 0.13 s |
| Power cut, four of five | 3.09 to 3.20 s | 0.39 to 0.47 s |
| Power cut, four of six | Not run | 0.41 to 0.49 s |
| Power cut, three of four | Not run | 0.39 to 0.50 s |
| All killed, three of five | 3.10 to 3.18 s | 0.39 to 0.51 s |
| Power cut, three of five | As when killed | Waits |

The late boots lost nothing in 12 variants: a damaged frame or an image, with the notes or without, late or together or with the leader dark.

The simulator used to ease all faults 1.5 election timeouts after a silent rollback, which is why it never found this. It no longer does, and it catches the old rule as the planted bug `timed-pass`.

## A stale note that no peer knows of

A volume leaves its machine, runs on another, and comes back as the image from when it left. If that start was vouched for, or made beside `d0e4c37`, the peers that answer now may know nothing of it. The note is met, and a write is lost.

**No rule of the survey can fix that.** Take the same history without the trip: the process is killed, the same voters die, and it restarts. Each disk, note and message of the running nodes is the same in both, and the second must go on. So the evidence has to come from the machine.

| Option | Result |
|---|---|
| Count only the answers of new builds | Stops a mixed bare majority after a plain kill, and misses the vouched start |
| Have more peers record a vouched start | There are none: that is why it was vouched for |
| Void a note by age, or once the term has moved | Both also happen while a killed process is down |
| Let systemd delete the note at each stop | A stop and a start would wait, and a rollback between them would go unnoticed |
| Tie the note to a file's change time | A block snapshot takes that back too, and `chown -R` would void the note |
| Tie it to the mount's id | A container or a sandboxed unit has a new one at each start |
| **Tie it to the disk's `diskseq`, which is new at each attachment** | Chosen. Only this one was built |

With a node on an ext4 loop device that was detached, imaged and put back, the write was lost and its revision used again. Now the node waits, and a plain kill on that device still needs only a majority. The note is kept as evidence against the log, so a detached disk that falls short of it is still refused. It has grown to 32 bytes.

That leaves a disk which the machine never sees leave (shared storage, or files overwritten in place after a downgrade), and file systems without a device number.

## A proved rollback beside a silent one

Of five voters, `a`, `b` and `c` hold a write. `a` is absent, `b` falls short of its note, and `c` has rebooted on an old image. Refusing `b` as a witness is not enough, since `b` passes on `c`'s answer and is then sound. It has to go both ways: `b` is no witness, and counts only sound ones. Then `c` needs three intact logs, and so does whoever `b` relies on.

**The price** is a wait in the harmless twin of that case, where `c` is intact. Three of the four that answer have usable logs, which is a bare majority, so the operator vouches for the rebooted ones. The simulator's seed 155 failed P8 there, and its operator now counts such a voter as dark. In return, `late-boots` ends with the double rollback.

**After a power cut there is no fix.** The peers may still prove `b` old, by its run. But they see the same whether `c` was rolled back or was just behind, and four of five must go on. So the rule holds only while `b` has a note. To drop that condition from `Recovery::is_short_of_note` would close the case, and make those four wait.

Reading for this showed a third loss, with **two proved rollbacks**. A log that its data folder shows to be old counts as a copy, and a copy did not say so in its answers. A log that peers had shown to be old took it for a witness, and on real processes a write was lost after a power cut. Answers now say so.

## The wrong image, and then the right one

A survey alone displaces a run. So after the wrong image had been started once, the right disk looked rolled back, and nobody could vouch for it.

| Option | Result |
|---|---|
| Record a run only once it has passed | It could act before its witnesses know, or every start would take a second round of syncs |
| Write in the note that the other run never passed | No help after a reboot, or on another machine, which is when images get mixed up |
| Let plain `vouch` overrule it | The wrong image looks the same after a power cut, and its refusal is the operator's only warning |
| **A second, explicit word: `--despite-later-run`** | Chosen |

The flag overrules only a later run that peers know of (`LogDoubt::Displaced`). A note or a leader that has seen more of the log is proof of a loss, and still cannot be overruled.

## Left open

- Two disks that are rolled back in one power cut, if either goes unnoticed.
- A clone or a snapshot of a machine with its memory.
- A process that is killed before it has caught up leaves no note. That includes a founder's first few milliseconds.
- A stale note that no answering peer knows of, on a disk that was never seen to leave.
- The wrong image of a log disk alone. The data folder then takes every log for a copy until it has caught up, so nobody can vouch for the right one.

## 100,000 fresh seeds

At `11e6408`, 99,996 of the seeds from 52,000,000 on passed. None lost a write or gave a wrong answer. The four failures:

| Seeds | Failure | Cause | Outcome |
|---|---|---|---|
| 52005275 | P8 (runs-1) | A removed node's farewell was a survey without a run, which is how an older build shows. A peer that got one late ended the run of a node that had since returned | Fixed: the farewell names its run |
| 52052725, 52061583 | P8 (runs-1) | A log was rolled back and drew the same count of runs again. Only a peer that was out of touch knew the first. It told the voter much later, beside a bare majority | This is the documented wait, so the simulated operator now follows the runbook there, with `--despite-later-run` |
| 52090190 | A list at an old revision fails as Unavailable (history-1) | A segment borrowed values from a run that was lost. The read came in the second before history marks such a gap | It is the error that any gap gives. The check now has history look first, and fails unless it finds the gap |

For the tie, a node that had passed a full survey could take the next count without another, since the other run cannot have passed. That was not built. It adds a third way to begin a run, to save a wait that takes three faults.

Another 40,000, from 41,000,000 on, all passed at `b0ce957`.

A later run at `b2a4c1b`, from 71,000,000 on, was stopped somewhere past its 58,000th seed, with five failures. Four were [one slip](bugs/recovery/one-disk-goes-back.md#most-logs-overwritten-in-place-logs-1) in the start of a repaired log.
The fifth, seed 71036783, was the simulator's mistake. A restored cluster had one voter, whose learners had received nothing, and both of its folders were put back from an old copy. It committed its first entry twice.
No client had been served. That is the documented limit for old copies on most voters. The simulator allowed it because it counted the four learners, which awaited their votes.
A trace confirmed that there was one voter when the copy was put back. The simulator now also refuses any old log that would leave most of the present voters with one.

## Found by a test on real processes

- **full-6, a regression.** A voter whose full log disk held a torn last frame exited at its start in 5 of 8 runs, against none of 8 on
  `d0e4c37`. The start synced its doubt about that frame, and `Full` was fatal there. The doubt now stays staged, and the next frame carries it.
- **A note was found by device and inode.** A snapshot that was attached as another device found none, so it was not counted as dark.
  Beside a second old disk and a late voter, that lost a write in 2 of 2 runs. Now the inode and the incarnation are enough, and such a
  note counts as that of a detached disk. The incarnation alone was rejected: a rehearsal on a copy would make the original look rolled back.
- **The simulated operator vouched too readily.** It counted a member that was short of its note even if that did not answer.

163 rounds of kills and emulated power cuts, on three to six voters, lost nothing. Nor did two recorded runs of 559,793 calls under 39 faults.

# Simulating the rules of identity

> Area: testing. Status: current. Result: Reckless seeds lose data on any number of nodes, and check safety alone.

Rules 3 to 6 rested on argument, and the simulator lost data only on a minority, on one disk, with one process for each member.

## Choices

- **Reckless seeds** lose data on any number of nodes and check safety alone. Working out when such a cluster *should* recover would have been a second model of the rules. Instead the faults on most nodes that must be survived (late volumes, lost checkpoints, rot in every log, new disks) also strike ordinary seeds, at full strength, where recovery is demanded. About half of the reckless seeds go on committing.
- **The last copy** is checked in the files: a checkpoint's name, or the payload's bytes in a log file. Asking recovery what it can read would have trusted the code under test, and would not count damaged files. Bytes before a log's base do not count, or a reset log would pass for as long as its segments lingered.
- **Rule 6 needs a broken promise first,** which the oracle forbids. So the last stage clones the oracle, writes one history, and puts back the clone and all disks but one.

## How sharp it is

Seeds of 1,000 that break a promise of safety with one rule switched off:

| Rule | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Seeds | 11 | 2 | 40 | 14 | 16 | 64 | 12 |

Rule 2 was at none in 1,000 with twins and random partitions. The swap needs the split to fall between the commit and the news of it, so a fault is now aimed there. It and `deposed-renewal` (1 in 1,000, diluted by the new faults) are thin, so the search goes to 10,000 seeds.

## What it found

| Fault | Mended by |
|---|---|
| A node that had trimmed an abandoned history past the end of the leader's log never stopped | Probes carry the reigns |
| Restored founders that lost their checkpoints before the founding served an empty store | Their logs begin after the restored entry |
| An empty replica joined the remains of another cluster | It waits for a leader, like a member |
| A replica was refused when its late data volume returned | Only a member's log is refused there |
| A copy that had not saved its promotion gave up a needed incarnation | It asks first, like any copy |
| A stale copy kept its incarnation when both voters answered, while their learner had been promoted and was away. A write was lost, in 1 seed of 100,000 | It waits for learners that await their votes too |
| A late load report from an earlier run made a live node seem silent | Reports name their run |
| An unreadable sector in an unused part of the log stopped a start | Such a page is passed over |
| A repaired log was one frame, so the next flipped bit lost all of it | Rewritten frames are small |

## What I took for bugs, and were limits

- Damage to the last frame, with the mark of what was synced lost in a power cut, is a silent rollback. Reckless seeds now try damage on an image first.
- Of two voters, one whose damaged frame also holds an entry that never reached the other waited for it for ever. That [was a bug](bugs/storage/damage-without-a-majority.md) after all.
- The identity file follows a change of membership by up to a second. A node that loses data or is copied in that moment may wait for a removed member, or take itself for the only voter.
- One seed without faults lost a session, because history was sealed twenty times less often than in the real runtime and a value was several segments long.

## A seed that seemed new

While the cold start was being written, seed 2793 broke P1, and passed after the next rebase. That could have been a mere
reshuffle, so the failing tree was built again. A restored cluster had one voter and two learners that awaited their votes; a
stale copy of the voter kept its incarnation. With only a2ac4c5 applied to that tree, the same seed passes: it is the stale
copy in the table above.

## Strangers in turn

Seed 1089887 at `a0ec98a` gave two of three voters another cluster's folder, one after the other. The healthy third never
forgot the first, counted a majority against itself, and stopped with the advice to move its folder away. A stranger now counts
only for an election timeout after it was last heard. This came after the independent check of that commit.

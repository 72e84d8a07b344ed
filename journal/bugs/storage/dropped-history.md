# History that a full disk dropped was never written again

> Area: storage. Status: current. Result: Dropped history is written once there is room, and counts as missing until then.

## The problem

Evicting a segment removes its file, and raises the revision up to which nothing is sealed. It does not touch the in-memory tail, which
keeps the newest 64 MiB. Gaps are worked out only before the tail, so such revisions were no gap: nothing fetched them, nothing sealed
them, and the node told its peers that it held them. In a quiet cluster that lasts for weeks after the disk has room again. The next
start then loses them. The simulator showed it (`b47422b`, seed 1023).

The same mistake, taking memory for a durable copy, was in four more places:

| Case | Effect |
|---|---|
| Unsealed history that was shed, or a compaction's own revision that was dropped | Never written |
| A clean stop | Wrote only the history that a checkpoint had gone ahead of |
| The check before a removal or a promotion | Counted all of those as held, and so let the last durable copy go |
| A damaged segment whose revisions were still in memory | Its file was removed at once, intact parts included, and not written again before the next checkpoint |

On real processes, with a tmpfs that another file fills just after a compaction:

| | `d0e4c37` | Now |
|---|---|---|
| One voter: free the disk, kill, start, watch from the compaction's revision | "Compacted" | The event |
| Two voters: remove the sound one while the other's disk is full | Allowed | Refused, and allowed once there is room |
| Then free the disk, kill, start and watch | "Compacted" | The event |

## Options

None was measured for speed. The added work on a disk with room is one look at the list of segments every 20 ms, on history's thread.

| Option | Verdict |
|---|---|
| Drop the revisions from memory too, so that they are a true gap | Simple, but a lone voter would lose history that it can still save |
| Lower the mark, so that ordinary sealing writes them | They would count as backlog again, and checkpoints would wait for them. Shedding exists to prevent that |
| Write them apart from sealing, when there is room to spare | Chosen |

The write leaves room for the next checkpoint and two reserves, so that it does not itself fill the disk. It keeps to the same floor as
fetching does, so history beyond the node's budget stays dropped. A member's answer about its history has a new list, `volatile`. Peers
still fetch those revisions, but the membership check leaves them out. `d0e4c37` ignores the list and sends none.

## The simulator

The P5 check excused any revision that any member had ever evicted, once no running member held it. That excused this bug, and would
have excused one full disk of five. Now:

- The first turn of history's thread with room must put every dropped revision that is still in memory into a file. Without the fix,
  6 of the 600 fixed seeds fail that.
- A loss is excused only if most voters dropped that revision and have had no file for it since. Members that another fault has left
  short of data count among them. The older excuse, a stop with history unsealed behind a checkpoint, now needs most voters too.
  About one random seed in 1,000 is still excused. Of 8,000 seeds, all six such were lone voters.
- The simulated thread sheds history and relieves the disk after a seal has failed, as the real one does. It used to skip both.

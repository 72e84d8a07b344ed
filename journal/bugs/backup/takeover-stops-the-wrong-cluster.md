# Takeovers that stopped the wrong cluster, or none (takeover-2, -6, -7, -8, names-5)

> Area: backup. Status: current. Result: The founder runs closed until it has asked the old members again.

**Found by** the [final check of format 4](../../final-check-format-4.md). Only the chosen options were built.

## A founder that never served stopped the old cluster (takeover-6)

**Cause.** A takeover became final when the folders were converted, which is seconds before the founder serves. Before that, an interrupted founder
went on by itself unless it saw the old majority. So it also won by booting first after a power cut, and a paused one never looked.

| Option | Outcome |
|---|---|
| Ask the old members at every start, until the founder has served | It misses the founder that boots first, and the paused one |
| An old cluster that has acknowledged a write refuses to stop | It brings back two live clusters ([sites-1](lost-site-returns.md)) |
| The founder runs closed until the command opens it | The hold on grants would run out while it waited, perhaps beside a serving old cluster |
| **The command's word holds for one process, and the founder asks again just before it serves** | Chosen |

The record gains the phase `Converted`. In it the founder answers no client, shows no leader and calls no lost member.

It cancels only if an old majority answers *and* has a leader, and waits if it sees just one of the two. Old members that boot beside a founder stop for it,
so cancelling on a majority alone could stop both clusters. A leader that resumes from a pause claims to lead for a moment, with no majority.

**Cost.** One more round of questions, which takes a second if a machine is dark. An interrupted takeover always needs the command again.

Since a plan can now wait for long, the command also refuses one that a survivor has outgrown by following the old cluster again.

### The wait was unsafe

An independent test let the founder see one node of a serving old cluster for 25 s, with the command long dead.

| Then | Result |
|---|---|
| That node restarted | The founder opened in the gap, and later stopped all three old voters |
| The old cluster was killed | The hold of 10 s had run out in the wait. A lock was granted 1.0 s after its old holder had renewed for 10 s |

The founder now asks once. On any sign of life short of serving, it restarts in place and so needs the command again. Its lease clock does not tick until it opens,
since each attempt would otherwise use up part of the hold. A time limit on the wait was not built: it would only have shortened both windows.

## A clone passed for a survivor, and a survivor for a copy (takeover-2, takeover-7, names-5)

**Cause.** The command guessed, from one mark. A block-level clone never got the mark, and a moved replica lost it only some time after it had begun to serve.
Each wrong guess is harmful: one stops production, and the other leaves the old site running. In names-5 a clone looked for its original at
the URLs of the last successful look-up, and not where the original ran.

| Option | Outcome |
|---|---|
| Count a new address as a rehearsal too | A real survivor in a new pod would leave the old site running |
| Record `/etc/machine-id` | A clone of the system disk has the same one |
| Always require a flag | The flag would end up in the runbook that rehearsals follow |
| **Record where the node last served, and ask the operator if it is elsewhere** | Chosen |

The file `whereabouts` has the incarnation, the advertised URLs, and a hash of the boot id and the disk. It is not part of the identity file, because
each sync of the log takes that file's lock, and every reboot would have held up the first commits. Only a move waits for it to be saved.

**Cost.** One small file is written in the background after each reboot. A real survivor that was rebooted in the outage needs `--no-rehearsal`.
A voter that moved away from a hung address served after 4.2 s, where it had taken 0.6 s. That wait is what finds an original. A power cut, an upgrade from 0.3.0,
and a missing or damaged file blocked no start, and showed no cost beyond a busy machine's noise.

**Left.** A copy that has served, or that has its original's memory, shows no sign. Only `--rehearsal`, or an original that is running, protects production then.

## "Belong to different clusters" (takeover-8)

**Cause.** A pledged node answers with the description that it saved when it left the old cluster. It went on doing so between its last step and its restart,
with the phase `Done`. A new run of the command then saw no unfinished takeover, one node in the new cluster and one in the old. Such a node now declines to answer.

The simulator had missed it because it closed the node's port in the same instant as the last step. It now leaves the port open for a while.
Without the fix 42 of 400 seeds then failed, and with it none of 500.

Seed 83110085 failed before these changes too. Its only survivor had just installed a snapshot, and lacked the history before it. The check now excuses history that no survivor had.

**Tests.** `tests/go/faults/takeover_opening_test.go` and `takeover_guards_test.go`, the simulator's scenario `takeover`, and
`a_clone_waits_for_an_original_that_has_moved_ahead_of_its_host_name`.

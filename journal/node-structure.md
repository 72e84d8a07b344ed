# Breaking up the node's shared state

> Area: consensus. Status: current. Result: Each of the node's jobs has a folder and a handle.

## The problem

At d0e4c37 `node/machine` had 35 flat files. `Notes` was 25 unrelated fields under one mutex, used on 95 lines in 19 files, and
any job could write any of them. `runtime::Shared` had 34 fields. Refusing puts for a full disk, the voters' quota and the
checks on changes of members lived in `runtime/`, where the simulator never ran them: its quota was 2^40 bytes, and it never
measured a disk. The order of a start was written twice.

## What was chosen

**A handle for each job, in its folder,** with named operations. Setters are `pub(super)` where only the owner writes. Two other
designs were weighed and not built:

| Design | Why not |
|---|---|
| Each job takes only the handles that it needs, and there is no `Store` | The checkpointer needs nearly all of them, and so do the answers to peers' calls |
| Jobs send each other messages | Most of these facts are levels that several threads poll. Each reader would keep a stale copy |

The price is that `store.rs` imports one or two files of each folder whose other files import it. No files import each other in a
circle. `enrolment/` still spreads one type's methods over a parent and its children.

**What the one mutex ordered.** Each place that used two fields under it was read again:

| Fields | Now |
|---|---|
| Applied index, work, hashes, the awaited value, the request for a snapshot, the replayable index | One lock, since an install resets them together |
| The checkpoint's index, size, runs and covered work | One lock |
| The trimmer's applied index, checkpoint and holds | The holds are read last, so none that is older than the checkpoint is missed |
| The status and the log's reach | The status is read first, so the reach is from no earlier than the end of recovery |
| A cramped disk and the index's size | Cleared after the checkpoint is published, and read before it |
| `status`: checkpointed and applied | The checkpoint is read first |

**Policy.** `WriteAdmission` judges a proposal, and the driver exchanges quotas and notices of full disks. `HistoryCheck` and
`UrlCheck` take answers and give a verdict, and the runtime only asks. `UrlCheck` gives the same verdicts as before, but allows a move
as soon as any answers suffice, where the old code awaited them in turn.

**One start.** `Startup` names the next step, and `Recovery::launch` builds consensus. The two copies had differed: the simulator
would repair a log any number of times in one start, and the runtime once. The runtime's order was kept.

## Checks

Seeds 0 to 299 gave the same report, count for count, before and after each of three steps: the handles; the policies and the
start; and the renames. The simulator has one thread, so that says nothing of the table above, which rests on reading and on the
threaded tests in `crates/node/tests`. Speed was not measured.

Then the simulator's writes were passed through admission. Of 500 seeds of `little-space`, 464 reached the quota and 478 refused a
write for a full disk. Of 600 random seeds, 53 did the latter. No new fault was found in the policies. Each of these deliberate mistakes was
caught:

| Mistake | Seeds that failed, of 40 |
|---|---|
| The largest of the voters' quotas is taken | 37 |
| A stopped voter's quota never lapses | 30 |
| Puts go on though no majority has room | 30 |
| One full voter stops all puts | 30 |
| A full disk refuses deletes | 38 |
| A removal counts the leaving member's history | 4 |
| A new peer URL needs one voter fewer to answer | 5 |

## Wrong guesses

- The first comparison of seeds matched and proved nothing: on that commit nearly every seed failed early, on both sides. Read the
  number that passed before trusting an empty difference.
- The check that a quota outlasts a restart first waited 10 s, and failed 42 seeds of 200. The rule is 15 election timeouts, which is
  7.5 s in those seeds. It now waits ten timeouts.
- 600 random seeds were taken to be enough. Of 4,000 more, two failed P5, and so did one of 700 of `failing-disks`. Now that nodes
  measure their disks, they drop history from one that their own files fill, and a lone voter, or three in turn, lost revisions so.
  That is the documented K7, which the check had never met. It now excuses a revision that a member dropped from a full disk and that
  no running member has, and fails if history is dropped at any other time.
- That check first asked the node which history it held, and missed two such seeds. A dropped segment whose revisions are still in
  memory counts as held, and in those seeds it was not written again when room returned. It became a gap at the next start. That is
  not fixed. The check now looks at the files.

## Left in the runtime

How long enrolment listens and when it gives up, the diagnosis of empty voters, and the retry of a change whose members changed
meanwhile. The simulator does not run `commit/own_commands.rs` or `commit/orphans.rs`, though it runs the compaction and the
withdrawals beneath them.

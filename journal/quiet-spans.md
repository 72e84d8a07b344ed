# A quiet watch resumes without a notice

> Area: watches. Status: current. Result: Nodes log how far each stock client's watch has been quiet, so it resumes behind compaction with no empty response, but for one case.

**The problem** (`0.4/M26`). etcd's Go client resumes from the last revision that it was told of. We compact by default, so a quiet watch was sent a progress notice at half of the retention. Go hands that to the program, where `Events[0]` panics. [Leaving the notice out](bugs/serving/quiet-watch-cannot-resume.md) had ended such watches with "compacted".

To resume from a compacted revision, a node must know that nothing in the range has changed since. Compaction forgets just that, for deleted keys.

| Option | Outcome |
|---|---|
| A bounded summary of deletions, merged by common prefix, kept at apply | Not built. It costs every deletion, and cannot tell one that history still has from one that it lacks. So a waiter whose predecessor left during the reconnection would get "compacted" |
| The same, made at compaction | Not built. History is each node's own, with gaps, so the summary would need its own transfer and repair |
| **Log what each node's watches already know** | Built |

**How it works.** Where a node would have sent the notice, it logs a *span*: a hash of the range and its filters, and two revisions between which the watch had nothing to report. The state joins spans that touch, and drops one when compaction passes its end. A watch that starts at a compacted revision inside a span goes on from the span's end.

**Why it gives no gap.** A span is a fact about this history, whoever asks. A lost one costs a "compacted". None may cross the revisions that an import or a takeover skipped, since a client whose place is there has seen another history. The hash is SHA-256, so that no tenant can make its quiet range pass for another's.

**The cost** is one small command for each range in half a retention, two hours by default, and 16 bytes for each watch. The state holds 65,536 spans at most. A watch that finds no room, or a cluster in format 6, gets the notice as before. Our own libraries keep the notice, which costs no write.

**A wrong guess.** The first design began each span after the last revision that the client was told of. But for a watch "from now", Go resumes *at* the revision in `created`, and jetcd does so after a notice too ([positions](watch-positions.md)). So the span must cover that revision as well, which the hub checks in history.

**What is left.** If that very revision changed the range, no span may cover it. The node cannot tell the resumption from a new watch that wants that change, and would leave it out. Such a watch gets one notice, and spans after that. Stamping `created` with the next revision would close this, but programs can read that stamp, and it does not exist yet.

**Tests.** `TestQuietWatchGetsNoEmptyResponseAndResumesOnARestartedCluster` fails without the spans. `crates/watch/tests/hub/quiet.rs` has the cases that must end in "compacted". The simulator has no stock clients, and logs no spans.

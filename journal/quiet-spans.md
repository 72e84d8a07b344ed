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

**A takeover lost them.** It builds its first state field by field, and left the spans out. A quiet Go watch, whose place a notice would have kept inside the history, then ended with "compacted" on the successor. It now takes the spans of the last state that is known to be committed, since the revisions after that are given anew. A restore keeps no history, and needs none.

**Checked on real processes.** 48 watches each of etcd's Go client and of jetcd ran on three voters and a replica, with overlapping ranges and both filters. In three runs of 100 s, with compaction by age, by count and by hand, nodes were killed, wiped and restarted together 40 times. No watch missed a change, got a notice or ended. Of 3,311 new watches from a compacted revision, 1,422 were carried on, and none skipped a change before one that it was sent. With 80,000 quiet ranges, just the 14,464 beyond the limit got notices, and all resumed.

**A suspicion that was wrong.** A span is used only once the start is compacted, so a compaction during a catch-up might end the watch. But history stays readable for 15 s after it, and none of 6,000 such watches ended.

**Tests.** `TestQuietWatchGetsNoEmptyResponseAndResumesOnARestartedCluster` fails without the spans. `crates/watch/tests/hub/quiet.rs` has the cases that must end in "compacted", and `quiet_model.rs` compares random runs with a list of the changes. The fuzzer damages the command and the checkpoint. The simulator has no stock clients, and logs no spans.

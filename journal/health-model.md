# One model of health, and named durations

> Area: consensus. Status: current. Result: Monitors report symptoms, and one table gives each symptom's consequences.

**The problem.** Nine files of `consensus` held fifteen verdicts on a node or its links, each read by its own callers. A leader gave way by two paths with separate bookkeeping. And 25 constants in 14 files were multiples of the election timeout, so cutting that to 200 ms would have cut the lease clock's hold budget to 0.6 s, and made a 0.4 s pause of apply count as stuck.

**What was built.** Monitors in `health/` measure. `core/checkup.rs` turns their readings into a `Report`, which is a set of symptoms. `health/table.rs` has one row for each symptom, and one column for each decision: serve, lead, count for a change of members, hold the lease clock. `core/leader/give_way.rs` acts on the second column. `timing.rs` names the durations, and a node's role is one enum.

| Option | Outcome |
|---|---|
| A struct of booleans, and one function for each decision | Not built. What a symptom leads to would again be spread over four places |
| A set of symptoms and a constant table | Chosen. A leader's view of a follower has the same type as a node's view of itself, and a healthy node reads no row |
| Send the set on the wire | Not now. `d0e4c37` reads separate fields, so `own_load` and `Load::symptoms` translate |
| One cooldown for giving way | It would change behaviour. A transfer is retried after 3 s, and a step-down holds for 30 s across all voters |

**What stayed outside the table.** A leader that loses its majority steps down by Raft's own rule, with no successor. *Slow* and *strained* are signals, which become the symptom `SlowReplica` only when the leader has compared the replicas. Full disks are judged in `node`.

**Timing.** `Timing::scaled` takes the wait for a leader apart from the *patience* that scales everything else, and `Timing::new` gives the election timeout to both. A test shows that a wait of 200 ms changes three durations and breaks none of the checked relations. Writing them down showed that a leader's wait for its followers must stay with the patience, since it also decides when a silent member's place may be taken.

**Evidence that nothing changed.** 500 seeds of the simulator gave the same count of every event before and after, and the stories passed unchanged. The cost in CPU was not measured.

**Where the known gaps fit.**

| Gap | In this model |
|---|---|
| A stuttering leader is never replaced | `LinkMonitor::late` already has the beats that it missed, which can be a symptom that steps down. For its peers to act without it, they need a report on their leader, and the election must ask it |
| A longer path passes for overload | `LinkMonitor` hears every voter's echo, so it can tell one longer path from a queue on all of them. `flow` does not read it yet |
| One voter's small quota stops all sessions | A symptom that `node` reports, whose row sheds sessions and makes it a last choice |
| Clients linger on a node that has long been cut off | A symptom beside `NotCurrent` with a longer duration, and a row that sheds sessions |

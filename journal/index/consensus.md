# Consensus and failover: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A leader with a bad link](../bad-link.md) | A leader whose answers are overdue gives way to a better linked voter | current |
| [The path of a commit and of a read](../commit-path.md) | Cuts the 58 wake-ups and nine threads of one put | current |
| [The thresholds of consensus in 0.5.0](../consensus-rules-of-0.5.0.md) | The finer rules for rounds, health, failover, membership and replicas, as released | current |
| [The consensus core in parts](../core-in-parts.md) | `Core` went from 38 fields and 348 methods to 27 and 248, and its parts assert their own invariants, with the same events on 400 seeds | current |
| [The finer rules of 0.6.0](../finer-rules-of-0.6.0.md) | The thresholds and rare cases that only a maintainer needs, which the manual leaves out | current |
| [Helping unchanged clients off a frozen node](../freeze-guard.md) | A second process resets the client connections of a frozen node | current |
| [One model of health, and named durations](../health-model.md) | Monitors report symptoms, and one table gives each symptom's consequences | current |
| [Breaking up the node's shared state](../node-structure.md) | Each of the node's jobs has a folder and a handle | current |
| [The node's threads and peer links](../node-threads.md) | The first layout of threads; see the path of a commit | superseded |
| [Replacing a leader before the election timeout](../quick-failover.md) | A majority that suspects its leader replaces it before the election timeout | current |
| [raft-rs in one module](../raft-module.md) | Only `consensus/src/raft/` uses raft-rs | current |
| [Restarting every node in turn](../rolling-restart.md) | Measures a restart of five nodes in turn under 40,000 instances | current |
| [Rounds paced by the trip, and commits told to those who wait](../rounds-by-the-trip.md) | On a slow network a crowd costs the leader a half to a third of the packets; the CPU targets on loopback are not met | current |
| [Pacing rounds, and driving raft-rs](../rounds.md) | An idle node sends at once, and a busy one gathers its rounds | current |
| [What limits hand-overs and 200 clients](../what-limits-hand-overs-and-crowds.md) | The targets beside ZooKeeper are missed. Half of the CPU is the kernel's, and no function of ours has over 1.5% | current |

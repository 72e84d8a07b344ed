# A resolver's restart dropped held instances after a compaction or an upgrade

> Area: discovery. Status: current. Result: An instance from the state file does not count as an arrival.

**Found by** tests of [the rule for holds](holds-after-the-new-rule.md) on real processes (0.4/fix10-1, 0.4/fix8-7). 0.4.0 has neither.

| How it showed | Cause | Fix |
|---|---|---|
| Six addresses were held, the history was compacted between two crashes, and after a restart four were left | A held instance that only the state file knew seemed to arrive as the file was saved, so it replaced one that the history knew | It has no arrival, and only later arrivals replace it |
| The restart that upgrades a resolver ended a hold that followed a deployment | A file of 0.4.0 has no revision, so its lists were taken back to the start of the history | The history is replayed from an empty state. The file adds its lists only if the history is short |

**Cost.** None was found.

**Left.** The history has whole seconds, so a restarted resolver can pair an arrival with another departure than a running one did. One random run of seven differed by one address in two services, and was not reduced.

**Tests.** `a_hold_that_is_partly_in_the_history_outlasts_a_restart_of_the_resolver`, and the second start in `a_hold_that_follows_a_deployment_outlasts_a_restart_of_the_resolver`. Both fail without their fixes.

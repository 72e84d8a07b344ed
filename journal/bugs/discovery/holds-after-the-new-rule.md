# The new rule for holds emptied a list, ended a hold and froze a file

> Area: discovery. Status: current. Result: Without records, every deletion counts as vanishing.

**Found by** a test of [that change](holds-and-baselines.md) on real processes (0.4/fix8-1, 0.4/fix8-7, 0.4/fix8-2). 0.4.0 has none of these.

| How it showed | Cause | Fix |
|---|---|---|
| A resolver that may read only `/services/` gave no address while its instances restarted | A restart deletes the former listing, and only the record tells that from a clean stop | Without records, every deletion counts as vanishing |
| A resolver's restart ended a hold that had begun within a minute of a deployment | The saved lists were taken back to the start of the history. Their instances seemed to leave there, so the deployment's new ids passed for returns, and then for replacements of those that had crashed | The history is replayed from an empty state up to the saved revision. The saved lists then add what it lacks |
| At a limit on watches, `render --watch` never changed its file again once an instance had left | It needed more watches to read why, and a failure failed the rendering | It shares the resolver's code, and goes on with the instance as vanished. Only the first look back must succeed, since there is no list to fall back on |

**Cost.** A resolver without records holds a service that stops cleanly, as in 0.4.0. So does a `render --watch` that cannot read the history.

**Left.** Those two cases are known issues (0.4/M11). A state file of 0.4.0 has no revision, so by the code the one restart that upgrades a resolver can still end such a hold.

**Tests.** `a_resolver_that_may_not_read_records_holds_an_instance_that_restarts`, `a_hold_that_follows_a_deployment_outlasts_a_restart_of_the_resolver` and `a_watcher_with_no_watch_to_spare_follows_a_departure` fail without their fixes. `a_hold_that_is_older_than_the_history_outlasts_a_restart_of_the_resolver` guards what the saved lists add.

# Python's `assign` returned cleanly after its work had failed

> Area: clients. Status: current. Result: The first failure is raised, whatever ended the work.

These were left open by [the last fixes](pythons-ends-of-work.md) of `lead` and `assign`.

| How it showed | Cause | Fix | Test in `test_recovery.py` |
|---|---|---|---|
| One partition's work returned, another's last save then raised, and `assign` returned (0.4/fix21-4) | One future both stopped the rest and held the outcome, so the first end won even if it was clean | The two are apart. The first end stops the rest, and the first failure is raised | `test_a_failed_save_is_raised_whatever_ended_the_assignment` |
| After `sys.exit` in its work, the blocking `lead` left the election held for a TTL (0.4/fix21-6) | It waited to resign only after an `Exception`, and not at all once `stop` was set | Both clients now share one step after any failure: resign, and wait 1 s at most | `test_lead_resigns_before_it_raises` |
| In an outage it raised its work's error a TTL late (0.4/fix21-3) | That same wait was a TTL | The same | `test_blocking_lead_raises_without_waiting_for_the_store` |

The first was reported of the blocking client, but asyncio's `assign` had it too. "The first failure wins" was not enough either:
work that is stopping may raise `Closed` or `Stopped`, which the blocking client takes for a clean end. A later failure now displaces those.

Raising an `ExceptionGroup` of all failures was weighed. It would break every `except OSError` around `assign`, so later ones are logged.

**Cost.** A program that dies of its work's error, without closing its client, leaves its key until the lease expires if the deletion takes over 1 s.
`assign` does not wait for its releases at all.

## Two mistaken assumptions about the libraries' hosts

| Assumed | In fact | Fix |
|---|---|---|
| A thread can start after Python's main thread has returned | CPython 3.12.0 to 3.12.2 refuse, so a worker thread that added a callback got `RuntimeError` | The blocking client starts its threads when it is made. The asyncio client does not, since it may be made before a fork. `assign` needs a thread for each partition, and raises that error |
| The first `ApplicationReadyEvent` is the application's own | A child context's events reach its parent, so a runner that started one had the service listed while it still ran | The starter compares the event's context |

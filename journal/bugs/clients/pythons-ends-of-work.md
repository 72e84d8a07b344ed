# Python's `lead` and `assign` ended wrongly after a failure of their work

> Area: clients. Status: current. Result: The assignment raises its work's failure.

**Found by** a test of the fix for 0.4/fix15-5, on real processes (0.4/fix19-5). That fix caused the first two. 0.4.0 has all three.

| How it showed | Cause | Fix | Test in `test_recovery.py` |
|---|---|---|---|
| The blocking `assign` returned cleanly if work had raised `OutcomeUnknown` and `stop` was set while the rest was stopping | The threads kept a record of failures of their own, which left out failed calls | That record is gone. The assignment raises its own failure when the blocking client cancels it | `test_a_stop_does_not_hide_an_earlier_failed_call_of_the_work` |
| 5 of 20 programs that died of their work's error left the election held until the lease expired | `lead` no longer waited for its resignation | The blocking `lead` waits again, up to a TTL. In asyncio it waits 1 s at most, since a deadline during the wait replaces the error | `test_lead_resigns_before_it_raises` |
| A task that calls `lead` again after errors outlived its cancellation | The error of a last save replaced the cancellation, or was excused together with it | The cancellation is raised. An error that is not excused is logged | `test_a_leaders_failed_save_does_not_swallow_a_cancellation` |

**Cost.** In an outage the work's error comes up to a TTL later, or 1 s in asyncio. A cancellation or deadline within that second is raised, and the error is logged.
An asyncio program that exits without `close`, after a deletion that took longer, leaves its key until the lease expires.

## Still open

A check of these fixes found three more ends of the blocking client. No fix was tried. `assign` only logs a failed save after another partition's work has returned (`0.4/fix21-4`, `tests/known-bugs/python/failed_save_is_hidden.py`). `lead` does not wait to resign after `sys.exit` (`0.4/fix21-6`). 0.4.0 has both. And in an outage `lead` now raises its work's error a TTL late (`0.4/fix21-3`).

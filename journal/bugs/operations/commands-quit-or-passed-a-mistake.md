# Commands quit at a limit, waited for a body, or passed a mistyped name

> Area: operations. Status: current. Result: Commands retry at a limit.

**Found by** a test of the clients and connectors on real processes, and by a check of its fixes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 0.4/clients7-2 | `assign` exited when its new session or claim met a limit, or a full store | It repeated only what an outage had failed | It warns, and tries again every 2 s | `a_worker_outlasts_a_limit_on_leases` |
| 0.4/clients7-5 | A standby `elect` exited when its watch moved to a node at the tenant's limit | A refused watch ended a Rust wait | The waiter keeps its place, and reads the queue each second | `a_waiter_keeps_its_place_under_a_limit_on_watches` |
| 0.4/clients7-7 | An undefined name passed through `indent`, `e`, `max`, `sum`, `join`'s separator, a printed list and `is eq` | Only some filters were guarded | Most now are, and so are the comparing tests and printing. `select` and its kin still test attributes that an item lacks | `render.rs` |
| 0.4/fix18-4 | `e`, `format` and `replace` ignored their `autoescape` block | The guards of the row above ran them outside the template's state | They get that state. `replace` has no guard, since the form that takes a count is private to MiniJinja (`0.4/fix20-1`) | `render.rs` |
| 0.4/fix18-5 | Of 1,800 runs of `render`, six at a time in one folder, 26 failed | One deleted another's hidden file between its creation and its lock | An empty one is left alone, since text is written only under the lock | `a_hidden_file_that_another_run_has_yet_to_lock_is_not_deleted` |
| 0.4/clients7-8 | An HTTP check failed on a prompt 200 with a slow body | The body was read within the check's time | It is read afterwards, for 1 s at most | `the_status_counts_without_the_body` |

**Cost.** A template that relied on such a name now fails, as `map(attribute='port') | max` does if an instance has no port. An `assign` that starts under a limit which is never raised waits for good.

**Left.** `watch` and `discover --watch` still exit with the limit's error, as [tenants](../../../docs/capacity.md#tenants) says of a refused watch.

An undefined name still passes inside a list, and through `range`, `groupby`, `is true` and `is none` (`0.4/fix18-6`). No fix was tried. `tests/known-bugs/discovery/undefined_name_passes.py` shows it.

# Work ended for good after a passing fault

> Area: clients. Status: current. Result: A failed login is repeated once one has worked, among other fixes.

**Found by** the tests of the libraries on real processes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 0.4/java-9, 0.4/python-7 | A password that came late ended `assign`, `lead` and waits | A failed login was final | Once one has worked, later ones are repeated | `leader outlasts a changed password`, `LoginTest` |
| 0.4/gorust-12 | Rust's `lead` returned at a doubt | `Ok` from deposed work counted as resigning | Any result of such work is passed over | `joining.rs` |
| 0.4/gorust-3 | A Rust instance without keys kept a lost session | Only keys and campaigns opened one | The instance does, and without keys its state is the session's | `joining.rs` |
| 0.4/python-11 | `lead` raised a group of `Fenced` | Groups were not looked into. A failed group also leaves its task marked as cancelled | They are, and the work has a task of its own | `test_recovery.py` |
| 0.4/python-9 | A worker left in silence | `Stopped` from recalled work was a failure, which `assign` hid | It is excused, and raised if unasked | `test_recovery.py` |

**What failed.** Looking into groups was not enough: `lead` still ended, now with `CancelledError`, at the seventh deposal of one run.

**Cost.** After a password has changed, single calls in Java and Python time out, where they were rejected at once. Rust work that finishes just as its grant ends runs again.

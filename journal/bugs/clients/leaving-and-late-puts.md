# Leaving deleted puts that it should have kept, and missed keys that it should have deleted

> Area: clients. Status: current. Result: The clean-up takes only keys that the registration itself put.

**Found by** reading the fixes in [bugs/clients/instance-deleted-its-own-key.md](instance-deleted-its-own-key.md) (0.4/J8) and the Python client's page (0.4/M35), and by a test of `4d8f9f3` on real processes (libs-3, libs-6).

| How it showed | Cause | Fix |
|---|---|---|
| Rust deleted a key that another client had put under a dropped registration's session | The sweep took any key of that name under the lease | It takes only one that was created by the registration's last answered put, or has the value of an unanswered one |
| Go deleted a drain's put of the plan's own value | Every deletion also went by the value, for the sake of late puts | It does so only if a put went unanswered |
| Java deleted every put of the key that a drain made | It watched the key for the rest of the session, and went by the lease alone | The same rule. `Session.put` first completes a deletion that is unconfirmed, as in Rust |
| With round trips of over a second, a Rust instance was listed when its drain began | `leave` read its keys before it deleted them | The first call deletes, by the revision of the last put. The read follows, for a key that the program has created since |
| After an outage, a Rust instance that kept updating its key stayed listed | Only the sweep was left, which names the revision that it read | The sweep goes on with the deletion of `leave`, which updates do not defeat |
| A Python key came back after `deregister()`, with no fault | It cancelled a put in flight, which the deletion overtook on another connection | It hears that put out, and deletes again before it returns |

**Cost.** Rust's `leave` makes one more call. Python's `deregister()` can wait for one attempt of a put, which is 5 s at first.

## What cannot be fixed

Both of these need a put of the client's own whose connection broke before its answer.

**It can list the instance again (0.4/M35).** That put was sent when the key was absent and the lease alive. The drain needs the lease, and the key is absent again. A condition sees only keys, so none tells those two states apart, unless leaving writes another key.
An instance has no right to one, except under the prefix that others follow, where it would be taken for an instance. So all four clients delete such a key when they see it: Go and Java at once, Rust and Python within 4 s.

**A put of the same value is then taken for it (0.4/J8).** The late put and the program's make the same key, value, lease and version. Whoever deletes the one deletes the other. Rust knows its own client's puts, and spares them.

Another client's put that comes before the deletion is an update of the old key, and goes with it. It can be ordered: `deregister`, `Deregistered` and the start of a drain with the store in reach all follow the deletion.

**Tests.** `a_sweep_spares_a_key_that_another_client_creates_later`, `the_first_call_of_leave_deletes_the_keys`, `leave_deletes_without_a_read_and_goes_on_through_an_outage`, `TestADeletionThatArrivesLateSparesWhatTheDrainPuts/up`, `LeavingTest.drainMayPutTheKeyAgain` and `test_deregistering_hears_out_a_put_in_flight`. What is left has scripts in `tests/known-bugs`.

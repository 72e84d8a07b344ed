# A Rust instance deleted its own key every 4 s

> Area: clients. Status: current. Result: A join's write, and `Session::put`, take their keys off the session's list of strays.

**Found by** the check of the clients and connectors (clients-48).

**How it showed.** An instance lost the reply to its join's write, and then its link for longer than the TTL. It joined, and for the life of its session left discovery and came back every 4 s.

**Cause.** A dropped registration has its key swept from the latest session, since an unanswered put may land later. The attempt that failed dropped its registrations after one of them had opened the next session. The next attempt put the key under that session, and nothing called the sweep off.

**Fix.** A join's write, and `Session::put`, take their keys off the session's list of strays. The sweep looks at the list again before each deletion. Go keeps no such list. It costs nothing.

**Test.** `a_key_that_is_put_on_purpose_is_no_longer_swept_away`.

## The rest: a confirmed put was still deleted (pace-2)

**Found by** a test of that fix on real processes (pace-2).

**How it showed.** A Rust program dropped a `Registration`, and put its key again under the same session. With `Session::put` and one reset connection, 31 of 100 confirmed puts were deleted. With `Operation::put_leased` all were, with no fault.

**Cause.** The deletion was guarded only by the lease, which the new put shares, and was repeated after the key had been reclaimed. A transaction reclaimed nothing. `leave`, in Rust and in Go, had the same guard, so a deletion that landed late undid what the drain had put. The recipes delete no keys.

**Fix.** Rust reads the key, waits for the program's puts of it that are in flight, and deletes it at the revision that it read, if it is still a stray. Any put that the client has applied, or may have, reclaims the key. One in a branch that was not taken does not. A guard by value would have left a key listed whose value the program had changed before the drop.

`leave` deletes by the create revision instead, so an update cannot save the key, and a late copy spares one that the drain has created. Go knows that revision, and also deletes a key with the plan's value, which a late put has.

**A regression on the way (libs-1, libs-2).** A test of the first fix found that it guarded `leave` by the mod revision too, and Go's deletions in the background by the value alone. An instance that updated its own key stayed listed through its drain: up to 10 of 50 with no fault, and in Go all after an outage. Hence the create revision. For the same reason, an update on the condition that the key is there reclaims nothing.

**What is left.** Rust does not see another client's put under its session. Go cannot tell a drain's put of the plan's own value from a late copy of the join's.

**Cost.** In Rust, one more read for each `leave`, and for each sweep that finds a key.

**Tests.** `a_sweep_spares_a_key_that_the_program_has_put_again`, `a_deletion_that_lands_late_does_not_undo_a_put`, `an_update_does_not_keep_a_leaving_instance_listed`, `TestADeletionThatArrivesLateSparesWhatTheDrainPuts` and `TestLeaveDeletesAKeyThatTheProgramKeepsUpdating`.

## A drain's put overtook the deletion of `leave`

If an outage held the deletion up, the drain's put updated the old key, and the deletion then took it. The store cannot tell that put
from the updates that must not save the key, so no guard serves both. The two have to be ordered. Holding the drain back until the
deletion is confirmed would stop a program from shutting down in an outage.

In Rust a put now first completes any unconfirmed deletion of its key, and so creates the key anew. Go's puts go through the program's
own etcd client, which the module never sees, so the drain waits for `Instance.Deregistered` itself.

**Tests.** `a_late_deletion_of_leave_spares_what_the_drain_has_put`, `TestADrainThatAwaitsTheDeletionKeepsItsPut`.

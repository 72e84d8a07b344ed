# Four smaller faults around a takeover

> Area: backup. Status: current. Result: Four fixes, each with a test.

**Found by** testers' scripts on real processes.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `0.4/takeover-16`: `history` said that a deleted key had expired | Changes in the log's tail took the last cause before them | Their cause is unknown, like their date | `a_deletion_in_a_takeovers_tail_does_not_take_the_cause_of_an_earlier_one` |
| `0.4/takeover-17`: `locks` listed no inherited lock | A lock's key is known by naming its lease, which had a new id | A new id keeps the low 20 bits of the old one, and the list accepts such a match | `inherited_locks_are_listed_after_any_number_of_restores` |
| `0.4/takeover-18`: a survivor ignored SIGTERM, and founded the cluster | Its restart in place dropped a signal that came as it drained | It looks for one after the drain, and exits | `TestSurvivorThatIsStoppedAsItLeavesForATakeoverDoesNotRestart` |
| `0.4/takeover-12`: a rehearsal on copies of voters' folders timed out | Such a member waits for the other voters, and answers no call of a takeover | At first a refusal. [Now it runs](../recovery/copies-had-no-way-out.md) | `TestTakeoverRunsOnCopiesOfMembersFolders` |

Listing every inherited key of a lock's shape was weighed for takeover-17. It would list services whose instances have numbers as locks.

**Left.** A signal can still be lost in the moment between the drain and the restart.

# The Go module repeated writes, or claimed more than it knew

> Area: clients. Status: current. Result: Each call is committed to its first attempt.

**Found by** testers' scripts (go-3, go-10, go-15, clients-29, clients-32), and by reading it for rust-7, rust-12 and leases-4. The tests are in `tests/go/module`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind HAProxy a put was applied twice, and returned nil | gRPC repeats a call after REFUSED_STREAM, even with retries off | Each call is committed to its first attempt, and that reset is an unknown outcome | `TestARefusedStreamIsNoProofThatAWriteWasNotApplied` |
| Behind nginx, puts had unknown outcomes with no fault | gRPC's own repeat after a GOAWAY failed, and hid the first error | A write beyond a GOAWAY is sent again | `TestAWriteBeyondAGoawayIsSentAgain` |
| An applied write matched `ErrFenced`, `ErrSessionLost` or `ErrUnavailable`, or was a bare `context.Canceled` | The error wrapped the context's cause | The cause is only text | `TestAnAppliedWriteDoesNotTakeOnTheCauseOfItsContext` |
| A live session gave itself up | "Lease not found" was looked for in a context's cause too | Only the reply to its own call counts | `TestASessionIsNotLostToAnotherLeasesError` |
| `Release`, `Close` and `Register` said `ErrUnavailable` of work that was applied or went on | They shared the wait of a read | `ErrOutcomeUnknown`, also for a rejection after an unanswered attempt | `TestAReleaseThatWentUnansweredIsNeverDenied` |
| A serializable read was fenced while the lock was held, and passed after it | The whole transaction was then serializable | It always has one linearizable read | `TestAFenceIsNeverCheckedAgainstStaleData` |
| A late copy of a start's put undid a newer instance | It had no condition | The key must be no newer than the lease's grant. If it is, and no attempt went unanswered, it is read and replaced | `TestAPutThatArrivesLateLeavesANewerInstanceAlone` |
| Two keys of one revision could both hold a lock | A plan could put both in one queue, and a waiter looked only at older keys | The plan is refused, and a waiter that sees a tie queues again | `TestMistakesAreRefusedAtOnce`, `TestACandidateGivesUpAKeyThatSharesItsRevision` |

**Cost.** A start makes one comparison for each key, and so needs the right to read its keys, as its watches always did.

# A Go instance was stuck for good, or lost its session beside healthy nodes

> Area: clients. Status: current. Result: The registrar keeps trying after a refusal.

**Found by** testers' scripts (go-4, go-6, go-11, go-16, clients-33), and by reading it for rust-13. The tests are in `tests/go/module` and `go/internal/conn`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An instance that started from its file never registered after one refusal | The first error ended the registrar, though `Join` had returned | It tries again, and `Register` reports the latest attempt. `Lead` waits out a limit or a lack of space | `TestAnInstanceOutlastsRejectionsOnceItHasJoined` |
| An instance held an election after `Lead` had returned | The start entered every election of the plan | It skips or withdraws those that have been resigned | `TestAnInstanceDoesNotStandAfterLeadHasReturned` |
| A waiter hung when the key ahead lost its lease | It woke only for a deletion | It wakes for that too | `TestAWaiterIsToldWhenTheKeyAheadLosesItsLease` |
| After writes over a tenant's rate, the client dialled nobody for a minute | It took the hint for the node's | With `tidewater-limited` only that call waits. A client with a session also dials avoided nodes, last | `TestAHintDoesNotStrandAClient` |
| One name for three nodes never got past a paused first address | Only the TCP handshake was raced | The race runs up to the greeting, and begins after the address that was left | `TestEachAddressOfANameMustGreet` |
| An outage of 3.6 s stopped a holder with a TTL of 8 s | The promised 3.7 s left 0.03 s to recover in, and a pause took up to 1 s | Pauses shrink as doubt comes near, and renewals come after 0.3 TTL, not a third | `TestAPauseEndsBeforeASessionFallsIntoDoubt` |

**Cost.** A ninth more renewals, and about six more attempts by each client in an outage that lasts until doubt.

# In the Go module, renewals vouched for a key whose watch was silent

> Area: clients. Status: current. Result: As in the Rust client: - Each session reads all the keys that it holds or waits behind once in a TTL (`go/roll.go`).

**Found by** testers' scripts (go-2, go-7, go-14, and clients-30 and clients-31, which are rust-10 and rust-11 in Go).

**How it showed.** A deposed holder's `Err()` stayed nil, a free lock was never granted, an instance said `Listed` without its key, and `Watch` loops got nothing. It took a stalled feed, a node that starved the stream, a silent node behind an HTTP proxy, or more watches than the proxy has streams.

**Cause.** Only a watch told of a key's end, and nothing checked that it was alive. Any byte on the connection counted as life, although a proxy sends each stream to a node of its own.

**Fix.** As in [the Rust client](silent-watch-vouched-for.md):
- Each session reads all the keys that it holds or waits behind once in a TTL (`go/roll.go`). A renewal counts for a key only for two TTLs after it was last seen.
- A read or a stream that owes an answer and brings none is sent again on the same connection, after 1 s behind a proxy and 30 s otherwise.
- A `Watch` fails rather than take one of the last streams. gRPC hides the limit, so it is read from the peer's first frame.

**Cost.** At most one small read for each session in each TTL, and none in a start. A confirmation of the views also proves the keys that are watched on their stream, so an instance with views and a TTL of 7 s or more seldom makes that read. A holder that cannot read for 2.8 TTLs is in doubt, though its renewals pass.

**Tests.** In `tests/go/module/silence_test.go`: `TestNothingRestsOnAWatchAlone`, `TestRenewalsDoNotVouchForAKeyThatCannotBeRead`, `TestASilentNodeBehindAProxyIsPassedOver` and `TestWatchesLeaveStreamsForOtherCalls`.

# Go and Java took a reset stream for a rejection

> Area: clients. Status: current. Result: A reset stream counts as a broken connection.

**Found by** following a lead from the tests of the Java client.

**How it showed.** A mock proxy passed a put on, and reset its stream with `ENHANCE_YOUR_CALM` or `INADEQUATE_SECURITY` in place of the reply. The key was stored, but Go and Java reported a rejection, which means "not applied". No real proxy was seen to do this. Rust reported an unknown outcome, and Python has no HTTP/2.

**Cause.** gRPC turns those resets into `ResourceExhausted` and `PermissionDenied`, and the clients went by the code.

**Fix.** They know gRPC's text for a reset, and treat it as a broken connection. gRPC gives no other sign. With the same proxy, both now report an unknown outcome.

**Cost.** None is known. etcd's own client, with or without the dial options, still shows gRPC's code.

**Tests.** `TestAResetStreamMayHaveBeenApplied`, which spells out grpc-go's text, and `FailureTest`.

## Other leads that were tried, and [fixed later](leads-about-the-libraries.md)

- In Python, a try for a lock straight after a `lead` that raised got nothing in 12 of 100 rounds. `lead` begins the deletion of its key, and does not wait for it.
- In Python, an error that a partition's work raises after it was told to stop is only logged, and `assign` returns `None`. Only work that fails unasked is documented to raise.
- `history --prev` prints the change at the compaction point with no previous value, as etcd's watches do. In text that looks like a creation; `--json` has its version.

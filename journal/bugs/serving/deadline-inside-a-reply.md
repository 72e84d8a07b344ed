# A deadline inside a long reply came back as Internal

> Area: serving. Status: current. Result: The stream is reset with `CANCEL`, as grpc-go's server does at a deadline.

**Found by** 40 Go clients that list 20 MB with a deadline of 0.5 s (public-10).

**Cause.** A long message is encoded as the client takes it. When the deadline ended the call, trailers followed half a message. grpc-go
reports that as `unexpected EOF`, whatever they say, if it sees them before its own timer fires.

**Fix.** The stream is reset with `CANCEL`, as grpc-go's server does at a deadline. Its client turns that into DeadlineExceeded once its own
deadline has passed, and repeats no call for it. Watches have the same fix. Between messages the status still travels in trailers.

**Not changed.** A reply that is ended half-way for memory still gets trailers, so Go says Internal there. `CANCEL` would end a Go watch for good,
where Internal resumes it. `REFUSED_STREAM`, the only code that Go reads as Unavailable, would make it repeat a write.

# Errors and exit codes that denied an applied write

> Area: serving. Status: current. Result: Any failure after an unanswered attempt is an unknown outcome.

**Found by** testers' scripts that lose replies, delay requests and break output (rust-6, rust-7, rust-12, operator-8).

| How it showed | Cause | Fix |
|---|---|---|
| `release`, `close` and `register` gave `Unavailable` after they were applied, and `revoke` exited with 1 | Repeatable writes went through the path for reads | `Attempts::doubt` makes any failure after an unanswered attempt `OutcomeUnknown`. Work that goes on in the background always times out as `OutcomeUnknown` |
| `put` and `del` exited with 1 when their output failed | The error of printing became the command's | `Format::confirm` only warns. Every command that makes a change uses it |
| `backup`, `restore` and `import` aborted and left files behind when standard error was closed, and any command lost its exit code | `eprintln!` panics | The binary has an `eprintln!` of its own that does not |
| A registration's delayed first attempt undid its replacement | The put had no condition | It holds only if the key has not been put since the session's lease was granted. The grant's reply has that revision, so there is no further round trip |

**Cost.** Of two instances that register one id at the same moment, the first put now stands, not the last. `leave` with a grant still held fails with `OutcomeUnknown`, not `Unavailable`.

**Tests.** `crates/tidewater/tests/processes/library/outcomes.rs`.

# A write whose reply was too long was called "not applied"

> Area: serving. Status: current. Result: The clients report an unknown outcome.

**Find:** X26, from reading the documents against each other.

**How it showed.** A deletion with `prev_kv` whose reply is over 4 GiB is applied, and fails with OutOfRange. The Rust client gave `Rejected`,
the commands exited with 1, and the Go module gave a plain rejection. All three mean "not applied". Between 2 and 4 GiB the clients refuse the
reply themselves, with ResourceExhausted, and said the same.

**Cause.** Both clients judged a failure by its code alone.

**Fix.** Both know these two failures, and give an unknown outcome for a write. They neither repeat it nor leave the node. The node's answer
is unchanged: its text says that the request was applied, and no stock client repeats that code.

**Cost.** None.

**Tests.** `a_write_of_unknown_outcome_is_sent_once`, `TestAWriteWhoseReplyIsTooLongIsNeverDenied`. Both script the failure, since a real one takes over 2 GiB.

# Locks, registrations and views of the Rust client that were stuck for good

> Area: clients. Status: current. Result: Background loops retry after a refusal.

**Found by** testers' scripts (rust-2, rust-4, rust-5, rust-8, rust-18), and by reading the Rust client for the finds go-16 and leases-4.

| How it showed | Cause | Fix |
|---|---|---|
| One refusal for a limit stopped an instance's views, or its registration, for good | Each background loop ended at its first error | They try again, up to 8 s apart. A plain key in one election no longer undoes a start that runs in the background |
| A grant that was dropped on an ordinary thread kept its lock | The release was spawned on the current runtime, if any | It is spawned on the session's |
| A dropped registration stayed listed while its session was kept | It counted on owning the session alone | Dropping it disowns the key |
| A `campaign` that was not polled kept the instance from a new session | It held a mutex inside the caller's future | The session is opened in a task |
| A waiter slept for good once the key ahead lost its lease | It woke only for a deletion | It wakes when the key's lease changes too, as does a replaced instance |
| Two claims that one transaction had created both won | The look ahead saw only older keys | It sees its own revision too, and a tied claim queues again |

**Cost.** A rejected instance goes on asking. A standby's `register()` waits through a refusal for a limit or for space, where it failed.

**Tests.** `crates/tidewater/tests/processes/library/persistence.rs`.

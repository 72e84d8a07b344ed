# Leaving let a lock go under its work, hung, or released nothing

> Area: clients. Status: current. Result: Each library's lease counts the grants that it has handed out.

**Found by** the tests of the four libraries as real processes, and by a reading of the manual's caveats for `0.4/M6`.

| Find | How it showed |
|---|---|
| `0.4/M6` | Go, Java and Python revoked the lease while a thread was in mid-step under a plain lock. So did Rust's `Session::close` |
| `0.4/java-6` | `leave` never returned if its drain asked for a session that was lost |
| `0.4/python-4` | `close` waited for a `join` for as long as the store was down |
| `0.4/python-5`, `0.4/python-6` | A password function that raised, or a Ctrl-C, ended a release, and the lock stayed taken |
| `0.4/python-8` | `session.close()` from a signal handler or from the work did not revoke |
| `0.4/gorust-7` | Go's drain could not get the session |
| `0.4/gorust-11` | Rust's `leave` waited for partitions that the program had never taken |
| `0.4/gorust-14` | Go's `Release` and `Session.Close` returned nil after `Client.Close`, with the lock still taken |

**Cause.** Each way out had its own sequence, which ran on its caller's thread and knew only of leaders and partitions.

**Fix.** Each library's lease counts the grants that it has handed out. Closing ends them and stops the renewals. Whatever gives the last one back starts the revocation, so there is nothing for a caller to cancel. Until then, released locks and waiters' keys are deleted one by one.

- Python's closing and releases are tasks of the client's own. A context variable tells a `close` that it is inside the work for which it would wait, and the wait moves to that work's end. Java does the same by thread, for `lead` and `assign`.
- A deletion in Go that ends with its session reports what became of the lease.
- Python's revocation used to give up after a TTL. It now goes on while the client is open, as the others do.

## Weighed and rejected

| Option | Fault |
|---|---|
| Renew until every grant is back | One forgotten grant would keep its lock for as long as the process lives. Only the Spring starter does it, since a thread's life bounds it there |
| Stop renewing as soon as leaving begins, as Rust does | Go, Java and Python keep a partition's grant while its work saves its progress. So they still wait for leaders and partitions first, with renewals |
| Do not wait for a grant that the closing thread acquired | It may have given the grant to another thread |

**Cost.** A program that closes without releasing now waits up to a TTL, and its lock stays taken for as long. Eleven older tests and the Python tests' clean-up did so, and now release first.

**Not cured.** Work that outlasts the lease still overlaps its successor, as after any pause; only the fence covers that. Python cannot guard against an interrupt that comes before `release` has been called.

**Tests.** `TestRuleOfLeaving` in `tests/go/beliefs` crosses the ways out with the kinds of grant for all four libraries. The rest are Java's `LeavingTest`, `tests/compat/python/test_closing.py`, `TestAClosedClientReportsNoReleaseThatItDidNotMake` and `leaving_does_not_wait_for_partitions_that_the_program_never_took`.

The script of `0.4/python-6` sends its signal only under a function named `release`. A lock's block now ends through `clean_up`, so a copy looks for that name.

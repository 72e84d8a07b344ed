# A signal hung a blocking Python client, or left its lock taken

> Area: clients. Status: current. Result: The caller's thread and the client's share no lock.

**Found by** tests that sent thousands of signals to real programs (0.4/clients5-4, 0.4/clients5-5).

| How it showed | Cause | Fix |
|---|---|---|
| A handler's `close` hung in up to 5% of runs, and a caught Ctrl-C could hang every later call | The main thread held a lock that the client's thread needed: a view's, or one inside `concurrent.futures` | They share no lock. A result comes by a `SimpleQueue`. A view's keys and revision change in one assignment, and its changes are merged by whoever looks |
| About one Ctrl-C in 500 left a block's lock taken for the session's life | It came between the grant and the `try`, or in the `finally` before the release was sent | The `try` begins before the wait, and the client's thread notes the grant. An interrupted `finally` still sends the release. `lead` had the same gaps |

A signal between the `with` statement and the block's generator is covered too: the generator ends when the exception is dropped.

**What failed.** At first the caller read its result from the task, and so freed it. That runs a callback of asyncio's, in which Python swallows a Ctrl-C. The client's thread now frees it.

**Left.** `acquire` cannot know whether its caller got the grant. A handler that interrupts the program's own call of `logging` holds that lock, which the client's thread needs for a warning. Both are on the Python page.

**Cost.** None was measured. A view that nobody reads keeps up to half as many changes as it has keys.

**Tests.** `test_signals.py` runs a handler at each call and return in turn, so it rests on no race.

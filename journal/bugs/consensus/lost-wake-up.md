# A long list on a busy node never finished

> Area: consensus. Status: current. Result: The line stores the waker of every poll.

**How it showed (cliff-1).** Of 2,000 instances of one service, 1 to 17 never got ready, with no fault and no error.

**Cause.** A long reply waits in a shard's line, which stored its waker at the first poll only. When the connection's other calls end,
the call moves to another slot and gets another waker. The line woke the old one.

**Fix.** The line stores the waker of every poll. Its place gives the index, so that costs one comparison.

**The rest of its kind.** Every other stored waker was read:

| Where | Verdict |
|---|---|
| HTTP/2's readers, writers, claims and driver; a connection's paused reader | Replaced at each poll |
| A connection's orders, its link, and the driver of its calls | Stored once, but only the connection's own task polls them, and its waker never changes. The one hand-over to another task clears it |
| `now_or_never` on renewal and watch streams, which stores a waker that does nothing | Both are polled again before the call waits for them |

**Test.** `a_waiter_is_woken_by_the_waker_of_its_latest_poll`.

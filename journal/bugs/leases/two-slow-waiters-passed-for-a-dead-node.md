# Two waiters that read nothing cost those behind them their places

> Area: leases. Status: current. Result: Each node lists which of its processes is running.

**Found by** a script with two clients that stop reading (`0.4/core7-1`).

**How it showed.** Both missed their turns. Ten live waiters behind them on the same healthy node then failed with Aborted.

**Cause.** [A second missed turn](abandoned-waiters.md) condemned all of that process's waiters, so that a node in a crash loop holds a line up for two turns at most. The leader could not tell a dead process from the one that serves.

**Fix.** Each node lists which of its processes is running. The keys of that one go only one at a time, each for its own missed turn.

Having the node withdraw such a waiter before the leader does was not tried. It would shorten every slow client's turn.

**Cost.** Each waiter that reads nothing holds its line up for about 5 s, however many there are. For a node that runs 0.4.0, the old rule stays.

**Test.** `TestWaitersKeepTheirPlacesBehindTwoThatReadNothing` fails without the fix, on the leader and on a follower.

# What is left of the bugs in locks

> Area: leases. Status: current. Result: A waiter on a silent node loses its place, since the alternative blocks the name.

**Found by** a reading of the manual's caveats (0.4/M27). K24 and locks-1 were known issues. Each has a script that is expected to fail.

## 0.4/M27: tried, and failed

A child that has just left its group survives if both processes of `lock` are killed at once, since [no tether holds it yet](../operations/processes-that-outlived-their-turn.md). The job was started in a PID namespace of its own, whose end kills everything in it. The script then passed: the child took no step beside the next holder. But:

- a user other than root could run no job at all (`unshare` is not permitted);
- a job could not signal a process outside it, as one that reloads a daemon does;
- a job saw itself as process 1, so the ids that it wrote down named other processes. The tests of jobs, which signal by such ids, killed their own runner.

That would break ordinary jobs to cover a double SIGKILL within 2 s of a fork, so it was dropped. A cgroup needs somebody left to kill it.

## K24: no fix exists

A node crashes after a call's claim is committed. In one run its reply had left, and the client holds the lock. In the other it had not. The other nodes see the same log and the same renewals in both. Withdrawing the key gives two holders in the first run, so it must stay in the second. [The window is now one commit and one reply](abandoned-waiters.md).

## locks-1: no fix exists

A waiter's turn comes while its node is silent. The other nodes cannot tell a pause from a crash. If the key stays, a crash blocks the name for as long as the session lives, which is the worse bug. So it goes, and after a pause the waiter has lost its place. Its call cannot join again by itself: meanwhile its client may have won by another call and released, and would then hold a lock that it does not know of.

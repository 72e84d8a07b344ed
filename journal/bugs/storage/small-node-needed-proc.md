# A node with under 4 GiB did not start without /proc

> Area: storage. Status: current. Result: A first fix warned, named the variable that has the same effect, and served.

**Found by** a tester's review of the latest fixes (0.4/fix9-4). It exited with "no /proc/self/exe available", as it would in a chroot. 0.4.0 served.

**Cause.** A small node [runs itself again with fewer arenas](arenas-outgrew-a-small-node.md), and a failure of that was fatal.

**Fix.** A first fix warned, named the variable that has the same effect, and served. Such a node could then abort within its quota, as 0.4.0 did.
The path from `/proc` also renamed a process that had been started through a symbolic link. The node now runs the path by which it was started, which
the kernel leaves on its stack (`AT_EXECFN`). The restart for a takeover had both faults, and does the same.

If that path is gone a moment after the start, the node still warns and serves. It calls `execve` itself, because `Command::exec` first resets SIGPIPE,
and a node that went on would die of a closed pipe.

**Tests.** `a_small_node_runs_itself_again_by_the_path_that_started_it`, and `a_small_node_serves_although_it_cannot_run_itself_again`. A deleted name
no longer makes the second one's restart fail, so it is run by a descriptor that closes. A node was also started by hand with an empty `/proc`.

# A node with under 4 GiB did not start without /proc

**Found by** a tester's review of the latest fixes (0.4/fix9-4). It exited with "no /proc/self/exe available", as it would in a chroot. 0.4.0 served.

**Cause.** A small node [runs itself again with fewer arenas](bug-arenas-outgrew-a-small-node.md), and a failure of that was fatal.

**Fix.** It warns, names the variable that has the same effect, and serves. It calls `execve` itself, because `Command::exec` first resets SIGPIPE, and a node that went on would die of a closed pipe.

**Cost.** Until that variable is set, such a node has 0.4.0's number of arenas, and with many cores can abort within its quota as that did.

**Test.** `a_small_node_serves_although_it_cannot_run_itself_again` deletes the program's name, which needs no right to mount.

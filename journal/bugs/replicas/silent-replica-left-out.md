# `kick`, `top` and `locks` left out a silent replica

> Area: replicas. Status: current. Result: Each node remembers for ten minutes the replicas that have left its roster, and the commands ask those too.

**Found by** a tester's script that pauses a replica (access-9).

**How it showed.** `kick` closed nothing and exited with 0, and the client went on writing once its replica woke.

**Cause.** The commands asked the nodes in the roster, which drops a replica 2 s after it falls silent.

**Fix.** Each node remembers for ten minutes the replicas that have left its roster, and the commands ask those too. It keeps the list in its data folder, so a restart forgets none. One whose port is closed has stopped, and is passed over.

**Cost.** For ten minutes after a replica's machine or address is taken away, the commands wait for it and exit with 1.

A node writes one small file whenever a replica comes or is forgotten.

**What cannot be fixed.** A replica is missed once it has been silent for ten minutes, or if the asked node never heard of it, as
when that node was down or wiped for as long as the replica was heard. Replicas come and go without anyone's word, so one that is cut off and one whose machine is gone for good
look alike for ever. Naming both for ever would make every later command fail, and any time limit misses a longer silence.

**Test.** `a_silent_replica_is_named_until_it_proves_to_have_stopped` in `crates/tidewater/tests/processes/top.rs`.

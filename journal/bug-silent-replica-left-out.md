# `kick`, `top` and `locks` left out a silent replica

**Found by** a tester's script that pauses a replica (access-9).

**How it showed.** `kick` closed nothing and exited with 0, and the client went on writing once its replica woke.

**Cause.** The commands asked the nodes in the roster, which drops a replica 2 s after it falls silent.

**Fix.** Each node remembers for ten minutes the replicas that have left its roster, and the commands ask those too. One whose port is closed has stopped, and is passed over.

**Cost.** For ten minutes after a replica's machine or address is taken away, the commands wait for it and exit with 1.

**Left.** A replica is still missed if it has been silent for longer, or since before the asked node started.

**Test.** `a_silent_replica_is_named_until_it_proves_to_have_stopped` in `crates/tidewater/tests/processes/top.rs`.

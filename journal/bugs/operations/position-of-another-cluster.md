# A position file was resumed on another cluster

> Area: operations. Status: current. Result: The file names its cluster.

**Found by** a tester's script that wipes a store and founds it again (rust-15, which is K12).

**How it showed.** `watch --position-file` skipped the new store's first changes, with no error.

**Cause.** The file named no cluster.

**Fix.** It holds the cluster's id, and `watch` exits with 5 if that differs. A file without one is still read, and gains it at the next save. The file's folder is now synced too, so that a power cut cannot bring an older position back.

**Cost.** One more sync for each save.

**Left.** etcd and 0.1.0 give a cluster that is founded again from the same flags the same id. Without a command, no order of writing lines and saving a position is exact across a crash.

**Test.** `watch_refuses_the_position_of_another_cluster` in `crates/tidewater/tests/processes/jobs.rs`.

# A replica without sources reported a leader, and ignored a successor

> Area: replicas. Status: current. Result: One that does not serve, and that no leader has confirmed for two election timeouts, reports no leader in its metric and its status, and looks for a successor.

**Found by** a test of [an earlier fix](../backup/lost-site-returns.md) (`0.4/J19`).

**How it showed.** After all voters were killed at once, `etcd_server_has_leader` stayed 1, and the replica did not exit when it was superseded.

**Cause.** A replica hears that the leader is lost only from a source.

**Fix.** One that does not serve, and that no leader has confirmed for two election timeouts, reports no leader in its metric and its status, and looks for a successor.

Having it forget the leader was weighed. It would then greet clients and answer stale reads, though the other nodes may be healthy.

**Cost.** `TidewaterNoLeader` now also fires for a replica that alone is cut off.

**Test.** `TestReplicaThatLosesEverySourceAtOnceReportsNoLeaderAndStopsForASuccessor`.

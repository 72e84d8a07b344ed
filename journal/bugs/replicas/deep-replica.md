# A replica nine hops down was ready and could not write

> Area: replicas. Status: current. Result: A source that is already eight tiers down counts as failed, as one in a loop does, and is not moved to.

**Found** by the leases tester's script (leases-5).

**How it showed.** In a chain of ten replicas the last two passed every check, and no put or renewal through them committed.

**Cause.** A batch is dropped after eight relays, to end loops. Reads have no such limit, so the source never counted as failed.

**Fix.** A source that is already eight tiers down counts as failed, as one in a loop does, and is not moved to. The leader gives no place below the eighth tier. The limit stays, since older relays apply it.

**Cost.** The ninth replica of a chain copies from a member. If it reaches none, it does not serve.

**Test.** `stories/replicas.rs`: `every_replica_of_a_long_chain_writes`.

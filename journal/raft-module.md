# raft-rs in one module

> Area: consensus. Status: current. Result: Only `consensus/src/raft/` uses raft-rs.

**The problem.** Nineteen files used raft-rs, and some overwrote its vote, its log's offsets and its followers' progress. The library brings an old protobuf and an unmaintained hasher, and could not be patched or replaced without reading them all.

**What was built.** `consensus/src/raft/` is its only user. Its interface has `Term`, `LogIndex`, `NodeId` and `Position`, and each overwritten field became a method named for the reason, such as `forfeit_vote` and `reset_log`.

Passing the wire's message type straight through would have saved one struct, but would have left terms and indexes as bare integers in the election code. The typed message moves its entries, so an append allocates no more often than before. The kinds of message keep raft-rs's numbers, since releases put those on the wire, and a test holds them there.

**Evidence that nothing changed.** 400 seeds of the simulator gave the same count of every event before and after.

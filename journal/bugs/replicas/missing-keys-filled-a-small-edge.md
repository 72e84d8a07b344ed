# Reads of missing keys took an edge far past its memory setting

> Area: replicas. Status: current. Result: The number of keys and ranges that an edge follows for reads now grows with its setting.

**Found** by reading 300,000 different missing keys of 57 bytes in 13 s, through an edge with `--edge-memory-bytes` of 32 MiB.

**How it showed.** The edge's resident memory grew by 160 to 190 MiB, and its source's by 90 to 140. With the source killed, the slowest write took 0.6 s, and 0.2 s when all the keys were let go. 40,000 ranges took 53 and 30 MiB. These are single runs on a busy machine.

**Cause.** Only records counted against the setting. An edge of any size followed up to 262,144 single keys.

**Fix.** It follows one for each KiB of its room for keys, up to that number. A source's cost for a large edge is unchanged.

**Test.** `a_small_edge_follows_few_keys_though_none_of_them_exists` in `crates/feed/src/wants.rs`.

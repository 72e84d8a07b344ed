# A flood on early credit took a slow follower out of service

> Area: overload. Status: current. Result: A node whose own writes are most of its backlog gets no credit early. The flooded follower lags by 0.8 s at most, where it reached 3.7 s and refused renewals.

**Found by** a flood through a follower that is short of CPU. Its apply threads ran at nice 10 beside six busy loops, and applied about 8,000 puts a second. Six connections kept 42,000 puts of 200 bytes in flight for 11 s. A quiet client of the same node sent 721 puts and renewed a lease.

**Cause.** [Early credit](../../a-slow-voters-writes.md) assumed that beside a large fleet a node lags whatever it writes. Here its own flood made the lag. The bound of 16 MiB is 35,000 such puts, or over 4 s of that node's apply, and a node stops serving at 3 s.

**Change.** Consensus counts the node's own bytes among the entries that wait for its apply. While they are over half, credit comes back only when the node has applied the write.

One run in each cell, on a busy machine, beside 110,000 and 500,000 leases. The last build had assertions.

| | Greatest lag of three samples | Quiet puts refused | Renewals |
|---|---|---|---|
| `9e1f69f9`, with no early credit | 0.2 s; 0.8 s | 0; 0 | All answered |
| Early credit | 3.7 s; 3.2 s | 145; 160 | About half refused |
| With this change | 0.4 s; 0.8 s | 0; 0 | All answered |

**Left.** A flood can still match what the other nodes write. With 2,500 or 5,000 more puts a second through the leader, the follower stopped serving in four runs of four, and was 8 to 16 s behind when the load had ended. `9e1f69f9` stopped in two of four, and had caught up by then. The leader's clients saw no failure.

A bound on the lag would come too late, since the 16 MiB can leave before the lag shows. A bound on what the node has lately applied would also hold back honest clients while an expiry makes the lag grow. Both were only reasoned.

**Tests:** `a_node_knows_when_its_own_writes_make_most_of_its_lag` and `credit_comes_back_early_only_for_a_nodes_own_lag_in_a_large_fleet_and_within_the_budget`.

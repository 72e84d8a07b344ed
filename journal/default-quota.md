# A default quota that fits

> Area: storage. Status: current. Result: The default quota follows the node's memory.

The quota was 8 GiB on every machine, and all live data is in memory, so most nodes were killed before they refused a write.

The quota counts a key's bytes, its value's and 64 more. That sum decides at apply which writes fail, so it cannot change while older nodes apply the same log. The limit can: each proposal carries its own.

The first attempt was a fixed share: memory, less a reserve, over 2.1, which is what the smallest key costs at rest for each byte that it counts. To check it, one node was filled until it refused, every key was rewritten, and all were deleted in one call. Peak resident MiB, one run each, on a debug build with the quota that the formula gave and no limit enforced:

| Node | Keys | Full | Rewritten | Deleted |
|---|---|---|---|---|
| 2 GiB | 9,800 of 64 KiB | 919 | 1,512 | 1,511 |
| 2 GiB | 586,000 of 1 KiB | 918 | 1,190 | 1,398 |
| 2 GiB | 9.1 million, empty | 1,419 | 1,592 | **3,195** |
| 2 GiB | The same on a lease | 1,787 | 1,935 | **3,596** |
| 1 GiB | 1.8 million on a lease | 619 | 680 | **1,072** |

So it held until the operator did the obvious thing about a full store. An event for each deleted key costs more than the key. A divisor of 5 would cover that, but would refuse 2 GB of ordinary values on a node of 6 GiB. The limit therefore falls for each key in the store, which is the same as counting keys dearer but needs no change to apply. Allowing 240 bytes of memory for a key, worked out from the table, still peaked at 2,213 MiB: with fewer keys the deletion cost more for each. With 320, on a node of 2 GiB (`ulimit -d` of 3 GiB):

| Keys | Full | Rewritten | Deleted |
|---|---|---|---|
| 10,200 of 64 KiB | 899 | 1,538 | 1,540 |
| 537,000 of 1 KiB | 865 | 1,087 | 1,222 |
| 2.9 million, empty | 623 | 769 | 1,811 |
| The same on a lease | 788 | 873 | 1,872 |

What it does not cover: clients take about 100 KiB each and only some thousands fit in the reserve; and a replica is not protected from writes that larger voters accept. [Voters are](bugs/storage/quota-of-another-node.md).

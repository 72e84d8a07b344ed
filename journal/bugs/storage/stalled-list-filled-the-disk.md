# A stalled list kept history until the disk was nearly full

> Area: storage. Status: current. Result: Held history takes no more of the disk than it leaves free.

**How it showed.** One client stopped reading a RangeStream beside 20 MB of puts a second. History grew to 1.8 GB against a budget of 256 MiB, on a disk of 2.5 GB. The node refused no put, but under kubeadm that disk is also the kubelet's.

**Cause.** A [hold](../../streamed-lists.md) gave way only after ten minutes, or with two segments free.

**Fix.** Holds count only while the compacted segments are no larger than the free space. The list then ends as compacted.

**Also found.** Only the upkeep of files forgot dropped holds, and an edge has none. So an edge kept a few dozen bytes for each list that it had ever streamed.

**Tests:** `a_hold_takes_no_more_of_the_disk_than_it_leaves_free`, `an_edge_forgets_the_holds_of_finished_lists`.

# Three load shapes from other stores' bug reports

> Area: performance. Status: current. Result: Watches share round trips under logins, credit follows the path, and a quiet node frees memory.

## Round trips

With logins, each new watch waited for a confirmation, and etcd's Go client asks for one at a time. 500 took 11 to 16 s with members 20 ms apart, and now take 0.14 s. Dropping the confirmation would let a lagging node honour a withdrawn right. So in a burst the watch is created at once, and only its events wait. A watch that the node's own rules deny still waits first.

Left as they are: with logins, a serializable read and a renewal are [confirmed](bugs/security/stale-rights.md), and a request of over 16 KiB waits a round trip with its client for memory.

## Fixed windows

A node's share of credit was 2 MiB whatever the path, and a slow path looked like a queue until the window had shrunk to its least. Now the share, a shard's count of writes and the baseline follow the time to hear from a majority. A longer time counts only while nothing is lent, so a node's own queue cannot widen its window. With members 150 ms apart, puts of 100 KB rose from 2–6.5 MB/s to 17. etcd reaches 18 to 31. The cluster's budget of 16 MiB is now the limit, and stays, since it bounds what stands ahead of a renewal.

## Memory

History kept its newest 64 MiB, and with them any vast revision, until later changes pushed it out. Now one that is sealed leaves after 15 to 30 s. After 600,000 keys were deleted, 870 MiB had fallen to 371 within 21 s, where it used to stay. That test has the allocator return pages at once. jemalloc otherwise ages them only while their arena is used, so the node now prompts it every 2 s.

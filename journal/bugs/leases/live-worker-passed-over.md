# A live worker is passed over at once (open)

> Area: leases. Status: current. Result: Open: no fix was tried.

`0.4/trace-2`, **found by** a tester's script on real processes, through the gateway. 0.4.0 passes nobody over, and does not have it.

**How it shows.** A worker asks a node while another has a partition to take, and then asks elsewhere. 12 s later it asks that node again, while the other has a new one to take and holds as many as before. The other is made idle at once, and not after 10 s. The asker takes 4 of 6, and must release one. No partition has two owners.

**Cause.** `Laggards::overdue` keeps a timer for 60 s or more with nobody looking, and a worker's `Progress` (its claim and how many it holds) can come round again.

**No fix was tried.** Two were weighed by reading. Forgetting a name after a few seconds would let a stuck worker keep partitions ownerless wherever the others ask each node seldom, which is worse. Adding the worker's newest token to `Progress` misses a worker that has since released the partition that it took.

**Test.** `tests/known-bugs/core/live_worker_is_passed_over.py` is expected to fail.

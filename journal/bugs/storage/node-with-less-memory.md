# A node with less memory than the others can run out of it

> Area: storage. Status: current. Result: Partly fixed: backups and checkpoints give memory back.

**Found by** a comparison of the manual's limits with the promises (0.4/M18), and by the check of [a resized pod](../serving/memory-limit-read-once.md) (0.4/J30). It is open.

**How it shows.** A replica with a quota of 4 MiB holds the 16 MiB that were put through a member. With more data than memory, it is killed. Nothing is lost, since the others have every write.

**Why no fix exists.** Every node holds every value in memory. Once the store is larger than a node's memory, that node cannot hold the current state, so it cannot serve.
Only two things could keep it in service:

- **The others refuse the writes.** They do for a voter that is up. For a replica, a learner or a voter that is down, that would let one small or absent machine stop
  every write, and the manual promises the opposite. Nor does it help when the limit falls below what is stored already.
- **The node drops values.** It would then answer wrongly, or be another design, with values on disk.

So the node must leave service. It could stop applying instead of being killed, but it would serve nobody either way, and the deletion that would save it
comes after the writes that do not fit. Against a limit that is lowered at once, the kernel acts before the node can.

Sessions' reserve on top of a small voter's quota is the same choice: without it, that one voter would keep every instance from starting.

**What was fixed.** Memory that a node takes beyond its data can be given back. [A backup](backup-kept-replaced-values.md), and now
[a checkpoint or a merge](checkpoint-kept-replaced-values.md), gives way by the memory that is really in use and by the present limit. The default quota keeps half of
the data's memory for those, so the reserves and long replies that come on top no longer meet a full second copy.

**Test.** `tests/known-bugs/quota_of_another_node.py` shows what is left.

"""A plain lock queues on a name, a worker then takes its partitions, and begins to leave.

The lock should wait until they are released. Control: they were taken before the lock queued.
"""

import rig
from partitions import Worker

[node] = rig.cluster(1)
worker, replies, lease = Worker(node), [], node.grant(600)
if rig.CONTROL:
    worker.ask()
call = rig.background(lambda: replies.append(node.lock(lease, 15)))
assert rig.until(
    lambda: any(it["lease"] == lease for it in node.must("kv/range", rig.prefix("job/"))["kvs"])
)
assert rig.until(lambda: len(worker.ask()) == 4)
node.must("kv/deleterange", {"key": worker.claim["key"]})
call.join()
rig.verdict(replies[0], f"with four partitions owned, the lock was granted: {bool(replies[0])}")

"""A holds a lock, and B waits on a node that crashes. B gives up but keeps its session.

When A unlocks, C should get the lock. Control: B hangs up, and no node crashes.
"""

from rig import CONTROL, b64, cluster, prefix, until, verdict

n1, n2, _ = cluster(3)
a, b, c = (n1.grant(600) for _ in range(3))
held = n1.lock(a)
waiter = n2.send("lock/lock", {"name": b64("job"), "lease": b})
assert until(lambda: n1.must("kv/range", prefix("job/"))["count"] == "2")
if not CONTROL:
    n2.stop().start().ready()
waiter.close()
until(lambda: n1.must("kv/range", prefix("job/"))["count"] == "1", 5)
n1.must("lock/unlock", {"key": held["key"]})
won = n1.lock(c, 10)
verdict(not won, "C got the lock" if won else "the lock is held by a call that failed")

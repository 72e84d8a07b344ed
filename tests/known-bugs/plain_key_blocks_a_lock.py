"""A key without a lease is put under a lock's name. Nobody holds the lock, so it should be granted.

Control: the key is beside that name.
"""

from rig import CONTROL, cluster, verdict

[node] = cluster(1)
node.put("job-note" if CONTROL else "job/note")
won = node.lock(node.grant(60), 10)
assert won or "timed out" in node.error, node.error
verdict(not won, "the lock was granted" if won else "a lock that nobody holds stays blocked")

"""The first lock ever under a lease that outlasts the default hold is taken after the backup.

Nobody else should get it within that lease's TTL. Control: it is taken before the backup.
"""

from rig import CONTROL, cluster, until, verdict

[node] = cluster(1)
assert not CONTROL or node.lock(node.grant(600))
node.tool("backup", "backup")
assert CONTROL or node.lock(node.grant(600))
node.refound("restore", "backup")
lease = until(lambda: node.call("lease/grant", {"TTL": 60}), 80)
is_twice = lease and node.lock(lease["ID"])
verdict(
    is_twice, f"{'a second client' if is_twice else 'nobody'} got the lock within its holder's TTL"
)

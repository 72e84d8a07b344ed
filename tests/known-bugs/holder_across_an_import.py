"""A session from before etcd's snapshot takes a lock after it, and goes on renewing.

After the import nobody else should get that lock. Control: it is taken before the snapshot.
"""

from rig import CONTROL, etcd, verdict

node = etcd()
session = node.grant(600)
assert not CONTROL or node.lock(session)
node.tool("backup", "snapshot")
assert CONTROL or node.lock(session)
node.refound("import", "snapshot")
is_twice = node.lock(node.grant(60)) and node.renews(session)
verdict(
    is_twice, f"{'a second client' if is_twice else 'nobody'} got a lock whose holder still renews"
)

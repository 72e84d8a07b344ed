"""A service's only instance leaves, and the resolver takes one cause for another.

revoked: its lease is revoked, as by an etcd client that is about to register again after an
         outage. It should be held. Control: the lease expires.
bare:    it stops cleanly, and the resolver may read only /services/. It should not be held.
         Control: the resolver may read everything.
"""

import sys

import kit
import rig

[node] = nodes = rig.cluster(1)
is_revoked = sys.argv[1] == "revoked"
node.enable_auth(dns="/" if is_revoked or rig.CONTROL else "/services/")
root = node.login("root")
resolver = kit.Resolver(nodes, "--user=dns:pw")
node.put("/services/api/1", "10.0.0.1:80", root)
assert rig.until(resolver.instances)
if is_revoked:
    lease = node.grant(5 if rig.CONTROL else 600, root)
    node.put("/services/api/1", "10.0.0.1:80", root, lease=lease)
    if not rig.CONTROL:
        node.must("lease/revoke", {"ID": lease}, root)
else:
    node.must("kv/deleterange", rig.prefix("/services/api/"), root)
assert rig.until(lambda: all(it["held"] for it in resolver.instances()))
is_held = bool(resolver.instances())
rig.verdict(is_held != is_revoked, f"the instance is {'held' if is_held else 'not held'}")

"""A user with one prefix revokes root's lease, which has no keys yet. That should be denied.

Control: the lease has a key.
"""

import rig

[node] = rig.cluster(1)
node.enable_auth(tenant="/tenant/")
root = node.login("root")
lease = node.grant(600, root)
if rig.CONTROL:
    node.put("/root", token=root, lease=lease)
revoked = node.call("lease/revoke", {"ID": lease}, node.login("tenant"))
assert revoked or "permission denied" in node.error, node.error
rig.verdict(revoked, "the tenant revoked root's lease" if revoked else node.error)

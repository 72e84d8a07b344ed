"""A lease with an id of the client's choice is revoked, and then a copy of its grant reaches a node.

The lease should stay gone. Control: no copy arrives.
"""

from rig import CONTROL, cluster, verdict

[node] = cluster(1)
grant = {"ID": 4660, "TTL": 60}
node.must("lease/grant", grant)
node.must("lease/revoke", {"ID": 4660})
if not CONTROL:
    node.call("lease/grant", grant)
is_back = node.renews(4660)
verdict(is_back, f"the revoked lease {'can be renewed again' if is_back else 'stays gone'}")

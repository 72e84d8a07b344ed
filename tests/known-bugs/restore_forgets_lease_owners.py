"""After a restore, a user's leases should still count against its limit. Control: a restart."""

from rig import CONTROL, cluster, until, verdict

[node] = cluster(1)
node.enable_auth(tenant="t/")
node.tool("limit", "set", "--for-user", "tenant", "--leases", 1, "--user", "root:pw")
token = node.login("tenant")
node.put("t/key", token=token, lease=node.grant(300, token))
node.tool("backup", "backup", "--user", "root:pw")
if CONTROL:
    node.stop().start().ready()
else:
    node.refound("restore", "backup", "--hold-grants", "1s")
token = node.login("tenant")
second = until(lambda: node.call("lease/grant", {"TTL": 300}, token), 8)
verdict(second, f"with a limit of one, the tenant has {'two leases' if second else 'one lease'}")

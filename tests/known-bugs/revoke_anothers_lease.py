"""A tenant should not revoke another's lease that has never had a key. Control: it has one."""

from rig import CONTROL, cluster, verdict

[node] = cluster(1)
node.enable_auth(app="/app/", other="/other/")
app = node.login("app")
lease = node.grant(600, app)
if CONTROL:
    node.put("/app/key", token=app, lease=lease)
node.call("lease/revoke", {"ID": lease}, node.login("other"))
is_gone = node.must("lease/timetolive", {"ID": lease}, app)["TTL"] == "-1"
verdict(is_gone, f"a tenant {'ended' if is_gone else 'could not end'} another's lease")

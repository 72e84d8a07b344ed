"""A user with no rights should not revoke another's lease that has no key. Control: it has one."""

from rig import CONTROL, cluster, verdict

[node] = cluster(1)
node.enable_auth(app="/app/", nobody=None)
app = node.login("app")
lease = node.grant(600, app)
if CONTROL:
    node.put("/app/key", token=app, lease=lease)
node.call("lease/revoke", {"ID": lease}, node.login("nobody"))
is_gone = node.must("lease/timetolive", {"ID": lease}, app)["TTL"] == "-1"
verdict(is_gone, f"a user with no rights {'ended' if is_gone else 'could not end'} another's lease")

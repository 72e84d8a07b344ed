"""The resolver's user is deleted. It should drop its lists. Control: the user loses its role."""

import kit
import rig

[node] = nodes = rig.cluster(1)
node.enable_auth(dns="/")
root = node.login("root")
resolver = kit.Resolver(nodes, "--user=dns:pw")
node.put("/services/api/1", "10.0.0.1:80", root)
assert rig.until(resolver.instances)
if rig.CONTROL:
    node.must("auth/user/revoke", {"name": "dns", "role": "dns"}, root)
else:
    node.must("auth/user/delete", {"name": "dns"}, root)
is_dropped = rig.until(lambda: not resolver.list_of("api"), 15)
rig.verdict(not is_dropped, f"the list is {'dropped' if is_dropped else 'still given out'}")

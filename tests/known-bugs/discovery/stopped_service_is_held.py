"""A service stops cleanly, and another takes its address. The resolver should not give that out.

Control: the instance is drained first.
"""

import kit
import rig

nodes = rig.cluster(1)
instance = kit.register(nodes, "api", "10.0.0.1:80", "--id=a", "--drainable")
resolver = kit.Resolver(nodes).fresh()
assert rig.until(lambda: resolver.addresses("api"))
if rig.CONTROL:
    kit.tool(nodes, "drain", "api", "a")
    assert rig.until(lambda: not resolver.addresses("api"))
kit.stop(instance)
kit.register(nodes, "other", "10.0.0.1:80")
assert rig.until(lambda: resolver.addresses("other"))
stays = not rig.until(lambda: not resolver.addresses("api"), 10)
rig.verdict(stays, f"the stopped service has the addresses {resolver.addresses('api')}")

"""Six instances crash and are held. Two more come and crash. The store is compacted between the
crashes, and the resolver restarts. Control: no compaction.
"""

import time

import kit
import rig

[node] = nodes = rig.cluster(1)
resolver = kit.Resolver(nodes)


def come_and_crash(numbers):
    """Returns a revision at which they were up."""
    lease = node.grant(4)
    for number in numbers:
        node.put(f"/services/api/{number}", f"10.0.0.{number}:80", lease=lease)
    revision = node.put("x")
    assert rig.until(lambda: not kit.listed(nodes, "api"), 60)
    time.sleep(2)
    return revision


come_and_crash(range(6))
between = come_and_crash([10, 11])
if not rig.CONTROL:
    node.must("kv/compaction", {"revision": between})
before = len(resolver.instances())
resolver.process.terminate()
resolver.process.wait()
resolver = kit.Resolver(nodes)
time.sleep(3)
after = len(resolver.instances())
rig.verdict(after < before, f"{before} addresses before the restart, then {after}")

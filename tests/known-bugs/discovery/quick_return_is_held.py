"""Ten instances are killed, and nine are back on new ports before the old leases expire. All ten dead addresses are held.

In the control the nine return after the leases have expired.
"""

import time

import kit
import rig

nodes = rig.cluster(1)
resolver = kit.Resolver(nodes).fresh()
old = [kit.register(nodes, "api", f"10.0.0.{host}:8000") for host in range(1, 11)]
time.sleep(12)
for process in old:
    process.kill()
if rig.CONTROL:
    assert rig.until(lambda: not kit.listed(nodes, "api"))
for host in range(1, 10):
    kit.register(nodes, "api", f"10.0.0.{host}:8001")
assert rig.until(lambda: len(kit.listed(nodes, "api")) == 9)
time.sleep(5)

reply = resolver.get("/v1/services/api")
dead = sum(it["port"] == 8000 for it in reply["instances"])
rig.verdict(
    dead,
    f"9 of 10 are back; the list has {dead} dead addresses, and held_for_seconds is {reply['held_for_seconds']}",
)

"""A resolver starts from a file that is older than --max-age, and gives out an instance that was retired since.

In the control it starts without the file.
"""

import time

import kit
import rig

nodes = rig.cluster(1)
resolver = kit.Resolver(nodes, "--max-age=20s").fresh()
instance = kit.register(nodes, "refunds", "10.0.0.7:8080", "--id=a", "--drainable")
assert rig.until(lambda: resolver.addresses("refunds"))
kit.stop(resolver.process)

kit.tool(nodes, "drain", "refunds", "a")
kit.stop(instance)
kit.tool(nodes, "drain", "refunds", "a", "--undo")
# Longer than --max-age, and than the minute within which instances count as vanishing at once.
time.sleep(65)
if rig.CONTROL:
    resolver.file.unlink()
resolver.start().fresh()
time.sleep(2)

print(resolver.get("/v1/services/refunds"))
given = resolver.dig("refunds.service") + resolver.addresses("refunds")
rig.verdict(
    given, f"65 s after it was drained and stopped, with --max-age 20s, DNS and HTTP give {given}"
)

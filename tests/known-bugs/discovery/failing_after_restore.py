"""After a restore, an instance that fails its check keeps its traffic for a minute.

In the control the store is only restarted.
"""

import time

import kit
import rig

[node] = nodes = rig.cluster(1)
resolver = kit.Resolver(nodes).fresh()
registers = [
    kit.register(nodes, "api", f"10.0.0.{host}:80", "--check-command", f"test ! -e bad-{host}")
    for host in (1, 2, 3)
]
node.tool("backup", "backup")
if rig.CONTROL:
    node.stop().start().ready()
else:
    node.refound("restore", "backup")
assert node.commits()
time.sleep(5)

(rig.DIR / "bad-1").touch()
began, last = time.monotonic(), None
while time.monotonic() < began + 100 and "10.0.0.1" in str(
    reply := resolver.get("/v1/services/api")
):
    last = reply
    time.sleep(0.2)
took = time.monotonic() - began
print(last, registers[0].log(), sep="\n")
rig.verdict(took > 15, f"the instance was given out for {took:.0f} s after its check began to fail")

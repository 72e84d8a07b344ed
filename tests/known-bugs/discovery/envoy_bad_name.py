"""One service whose name begins with `xdstp:` makes Envoy reject every cluster.

In the control the name has a hyphen.
"""

import time

import kit
import rig

nodes = rig.cluster(1)
resolver = kit.Resolver(nodes).fresh()
kit.register(nodes, "api", kit.backend(8001))
kit.daemon(nodes, "register", "xdstp-x" if rig.CONTROL else "xdstp:x", "127.0.0.1:8002")
time.sleep(2)
kit.envoy(resolver)
assert rig.until(lambda: kit.fetch("http://127.0.0.1:9901/ready")[0] == 200, 60)

serves = rig.until(lambda: kit.fetch("http://127.0.0.1:10000/", 1)[0] == 200, 20)
print(resolver.process.log())
rig.verdict(
    not serves, f"Envoy {'reaches' if serves else 'cannot reach'} the unrelated service api"
)

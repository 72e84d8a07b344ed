"""With the HAProxy lines of docs/resolver.md, weights of 99 and 1 get the same traffic.

In the control both weights are 256 times as large.
"""

import collections
import os
import re
import time
from pathlib import Path

import kit
import rig

nodes = rig.cluster(1)
resolver = kit.Resolver(nodes).fresh()
for port, weight in (8001, 99), (8002, 1):
    kit.register(nodes, "api", kit.backend(port), "--weight", weight * (256 if rig.CONTROL else 1))
page = Path(os.environ["TIDEWATER_SRC"], "docs/resolver.md").read_text()
lines = re.search(r"```text\n(resolvers tidewater.*?)```", page, re.DOTALL)[1].replace(
    "8653", str(resolver.dns)
)
(rig.DIR / "haproxy.cfg").write_text(
    "global\n  maxconn 100\ndefaults\n  timeout connect 1s\n  timeout client 5s\n  timeout server 5s\n"
    "frontend edge\n  bind 127.0.0.1:8080\n  default_backend api\n" + lines
)
rig.spawn([kit.need("haproxy"), "-db", "-f", "haproxy.cfg"], "haproxy.log")
assert rig.until(lambda: kit.fetch("http://127.0.0.1:8080/")[0] == 200)
time.sleep(3)

counts = collections.Counter(kit.fetch("http://127.0.0.1:8080/")[1] for _ in range(400))
assert counts["8001"] + counts["8002"] == 400, counts
rig.verdict(
    counts["8002"] > 40, f"the instance with 1% of the weight got {counts['8002']} of 400 requests"
)

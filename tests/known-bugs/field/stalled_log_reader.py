"""Whatever reads a resolver's standard error stops reading. The store is sound.

An unrelated service's only instance stops, which the resolver logs. Then one instance of `api` is
drained and another starts. DNS must show both changes. With the argument `render`, a file must.
"""

import os
import sys
import time

import rig
from agents import dig, listed, stall, start

nodes = rig.cluster(3)
for address in "127.0.0.7:80", "127.0.0.8:80":
    start(nodes, "register", "api", address, "--drainable")
report = start(nodes, "register", "report", "127.0.0.20:80")
assert rig.until(lambda: len(listed(nodes[0], "api")) == 2 and listed(nodes[0], "report"))
reader, writer = os.pipe()
if "render" in sys.argv:
    template, output = rig.DIR / "hosts.j2", rig.DIR / "hosts"
    template.write_text(
        '{{ key("note", default="-") }} {{ service("api") | map(attribute="address") | join(" ") }}\n'
    )
    follower = start(nodes, "render", f"{template}:{output}", "--watch", output=writer)
    shown = lambda: output.exists() and output.read_text().split()[1:]
else:
    follower = start(nodes, "resolver", output=writer)
    shown = lambda: dig("api")
assert rig.until(lambda: shown() == ["127.0.0.7", "127.0.0.8"])
time.sleep(1)

if not rig.CONTROL:
    stall(writer)
report.terminate()
nodes[0].put("note", "changed")
time.sleep(3)
start(nodes, "register", "api", "127.0.0.9:80")
nodes[0].tool("drain", "api", "127.0.0.7:80")
assert rig.until(lambda: listed(nodes[0], "api") == ["127.0.0.8:80", "127.0.0.9:80"])
follows = rig.until(lambda: shown() == ["127.0.0.8", "127.0.0.9"], 25)
last = shown()
follower.terminate()
stops = rig.until(lambda: follower.poll() is not None, 5)
rig.verdict(
    not follows,
    f"after 127.0.0.7 was drained and 127.0.0.9 began, the list is {last}; SIGTERM stops it: {stops}",
)

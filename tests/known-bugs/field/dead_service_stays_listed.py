"""Whatever reads the output of `register -- COMMAND` has stopped reading, and then the service dies.

The instance must leave the list.
"""

import os
import signal
import time

import rig
from agents import listed, stall, start

nodes = rig.cluster(3)
reader, writer = os.pipe()
if not rig.CONTROL:
    stall(writer)
service = ["sh", "-c", "echo $$ >service.pid; exec sleep 100"]
register = start(nodes, "register", "api", "127.0.0.7:80", "--", *service, output=writer)
assert rig.until(lambda: listed(nodes[0], "api"))
time.sleep(1)
os.kill(int((rig.DIR / "service.pid").read_text()), signal.SIGKILL)
began = time.monotonic()
rig.until(lambda: not listed(nodes[0], "api"), 35)
left = listed(nodes[0], "api")
rig.verdict(
    left,
    f"{time.monotonic() - began:.0f} s after the service died, with a TTL of 10 s, the store lists {left}",
)

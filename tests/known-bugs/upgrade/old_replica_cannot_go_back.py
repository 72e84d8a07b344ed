"""Starts this version on one replica of a 0.1.0 cluster, and then puts it back on 0.1.0.

docs/upgrading.md: "Put the node back on its former version, with the same folders."
The control restarts the replica on 0.1.0 both times. Needs `tidewater-76b6cf1` (0.1.0) on PATH.
"""

import os
import shutil
import signal
import time

import rig

OLD = [shutil.which("tidewater-76b6cf1"), "serve"]
assert OLD[0], "0.1.0 is not on PATH"

nodes = rig.planned(3)
replica = rig.Node(4)
replica.source = nodes[0]
for node in [*nodes, replica]:
    node.program = OLD
rig.boot([*nodes, replica])
for number in range(500):
    nodes[0].put(f"key/{number % 50}", os.urandom(200_000))
assert replica.has("key/49")

replica.stop(signal.SIGTERM)
replica.program = OLD if rig.CONTROL else [rig.TIDEWATER, "serve"]
replica.start()
time.sleep(20)
print("/readyz meanwhile:", replica.get("/readyz"))
replica.stop(signal.SIGTERM)

replica.program = OLD
if replica.start().serves(20):
    rig.verdict(False, "the replica serves again on 0.1.0")
rig.verdict(True, "the replica cannot go back: " + replica.log().splitlines()[-1].rsplit("/")[-1])

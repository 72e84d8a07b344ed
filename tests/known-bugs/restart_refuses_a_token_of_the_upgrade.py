"""A token is issued in mid-upgrade from 0.1.0, and one node restarts soon after the upgrade.

Every node should still take the token. Control: none restarts.
"""

import os
import time

from rig import CONTROL, TIDEWATER, b64, planned, until, verdict

nodes = planned(3)
for node in nodes:
    node.program = [os.environ["TIDEWATER_RELEASE_BINS"].split(":")[0], "serve"]
    node.start()
assert all(node.commits() for node in nodes)
nodes[0].enable_auth()


def upgrade(node):
    node.stop().program = [TIDEWATER, "serve"]
    node.start().ready()


def reads(node):
    return bool(node.call("kv/range", {"key": b64("any")}, token))


upgrade(nodes[0])
token = nodes[0].login("root")
for node in nodes[1:]:
    upgrade(node)
assert until(lambda: all((node.data / "identity").read_bytes()[12] > 1 for node in nodes)), (
    "the format did not rise"
)
for _ in range(5):
    assert all(map(reads, nodes)), "the token does not pass after the upgrade"
    time.sleep(1)
if not CONTROL:
    nodes[0].stop().start().ready()
passes = [reads(node) for node in nodes]
verdict(not all(passes), f"a live token passes on {sum(passes)} of 3 nodes")

"""Three disks are replaced in turn, each once the last node passes /readyz.

No history should be lost. Control: each waits for `tidewater status` too.
"""

import os

from rig import CONTROL, cluster, until, verdict

nodes = cluster(3)


def is_healthy():
    return nodes[0].tool("status", check=False).returncode == 0


first = nodes[0].put("config")
value = os.urandom(1 << 20)
for number in range(400):
    nodes[0].put(f"blob/{number % 4}", value)
for node in nodes:
    node.stop().wipe().start().ready()
    assert not CONTROL or until(is_healthy, 60)
until(is_healthy)
events = nodes[0].outcome_of_watch("config", first, 20).get("events")
verdict(not events, f"a change of a minute ago {'is retained' if events else 'is lost'}")

"""A client deletes a key just before the majority is lost. After the takeover, `history` says that it expired.

`control` lets the survivor learn that the deletion was committed.
"""

import json
import signal
import time

import rig
import sites

nodes = rig.cluster(3)
survivor = nodes[2]
survivor.lead()
survivor.put("config", "value")
survivor.put("session", lease=survivor.grant(2))
assert rig.until(lambda: not survivor.has("session"))

if not rig.CONTROL:
    for node in nodes[:2]:
        node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
survivor.call("kv/deleterange", {"key": rig.b64("config")}, timeout=1)
nodes[0].stop(), nodes[1].stop()
sites.takeover([survivor])
assert not survivor.has("config"), "the deletion did not reach the log"

cause = json.loads(survivor.tool("history", "config", "--json").stdout.splitlines()[-1])["cause"]
rig.verdict(
    cause not in ("deleted", "unknown"),
    f"history gives the cause {cause!r} for a key without a lease that a client deleted",
)

"""A lease of 3 s should last for 3 s from when its client gets the answer to a renewal.

The answer waits for 2 s in the client's socket. Control: it is read at once.
"""

import json
import time

from rig import CONTROL, cluster, until, verdict

[node] = cluster(1)
lease = node.grant(3)
node.put("key", lease=lease)
renewal = node.send("lease/keepalive", {"ID": lease})
time.sleep(0 if CONTROL else 2)
assert json.loads(renewal.getresponse().read())["result"]["TTL"] == "3"
arrived = time.monotonic()
assert until(lambda: not node.has("key"))
lasted = time.monotonic() - arrived
verdict(lasted < 3, f"a lease of 3 s ended {lasted:.1f} s after its acknowledgement")

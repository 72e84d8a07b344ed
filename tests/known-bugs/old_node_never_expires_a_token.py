"""In mid-upgrade, a 0.1.0 node should refuse a new node's token after its TTL of 2 s.

0.1.0 is the first of $TIDEWATER_RELEASE_BINS. Control: the token is from an old node.
"""

import os
import signal
import time

from rig import CONTROL, TIDEWATER, b64, boot, planned, verdict

nodes = n1, n2, n3 = planned(3, "--auth-token-ttl=2")
for node in nodes:
    node.program = [os.environ["TIDEWATER_RELEASE_BINS"].split(":")[0], "serve"]
boot(nodes)
n1.enable_auth()
n1.program = [TIDEWATER, "serve"]
n1.stop(signal.SIGTERM).start().ready()
token = (n2 if CONTROL else n1).login("root")
time.sleep(10)
reply = n3.call("kv/range", {"key": b64("key")}, token)
verdict(reply, f"8 s after its TTL, an old node {'accepted' if reply else 'refused'} the token")

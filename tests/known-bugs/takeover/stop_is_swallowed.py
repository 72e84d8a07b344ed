"""SIGTERM reaches a survivor while it drains for a takeover. It restarts all the same, and founds.

`control` sends the signal before the command runs.
"""

import os
import signal
import time

import rig
import sites

nodes = rig.cluster(3)
survivor = nodes[2]
for number in range(20):
    survivor.put(f"big/{number}", os.urandom(1_000_000))
# A client that is slow to read makes the drain last.
slow = survivor.send("kv/range", rig.prefix("big/"))
time.sleep(0.5)
nodes[0].stop(), nodes[1].stop()
if not rig.CONTROL:
    rig.spawn(sites.command([survivor]), "takeover.log")
    deadline = time.monotonic() + 30
    while "the node is stopping" not in survivor.log() and time.monotonic() < deadline:
        time.sleep(0.001)
    time.sleep(0.1)
survivor.process.send_signal(signal.SIGTERM)
has_ended = rig.until(lambda: survivor.process.poll() is not None, 30)
rig.verdict(
    not has_ended,
    "the node stopped"
    if has_ended
    else f"30 s after SIGTERM the node runs, and /readyz gives {survivor.get('/readyz')}",
)

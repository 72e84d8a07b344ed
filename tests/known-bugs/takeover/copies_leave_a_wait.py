"""Two voters of three start on copies, and the operator follows the runbook.

back: the newest folders are put back. empty: the third voter has a new disk, and the loss is accepted.
"""

import shutil
import signal
import sys
import time

import rig
import sites

nodes = rig.cluster(3)
copied = nodes[:2]
nodes[0].put("key")
time.sleep(1)
for node in nodes:
    node.stop(signal.SIGTERM)
for node in copied:
    shutil.copytree(node.data.rename(f"{node.data}.original"), node.data)
if "back" in sys.argv:
    nodes[2].start()
    if not rig.CONTROL:
        for node in copied:
            node.start()
        if nodes[0].commits(8):
            rig.verdict(False, "the copies serve")
        for node in copied:
            node.stop(signal.SIGTERM)
    for node in copied:
        shutil.move(f"{node.data}.original", node.wipe().data)
        node.start()
else:
    if not rig.CONTROL:
        nodes[2].wipe()
    for node in nodes:
        node.start()
    time.sleep(5)
    for node in copied:
        print(
            rig.run(
                rig.TIDEWATER, "vouch", "--accept-loss", "--data-dir", node.data, check=False
            ).stderr,
            end="",
        )
waits = not nodes[0].commits(20)
if waits and "back" in sys.argv:
    for node in copied:
        rig.run(rig.TIDEWATER, "vouch", "--despite-later-run", "--data-dir", node.data, check=False)
    print("commits after --despite-later-run:", bool(nodes[0].commits(10)))
elif waits:
    print(sites.try_takeover(copied, "--no-rehearsal", "--timeout=10s")[1].splitlines()[-1:])
rig.verdict(waits, "the cluster still waits" if waits else "the cluster commits")

""" "Upgrade twice, while the cluster serves": 0.1.0 to 0.3.0, and then to this version.

Each node is restarted once `tidewater status` exits with 0. The second round begins once it also
shows format 3 for every member, which is step 1 in docs/upgrading.md. The control waits 10 s more.
Needs `tidewater-76b6cf1` (0.1.0) on PATH, and 0.3.0 in $TIDEWATER_RELEASE_BIN.
"""

import os
import shutil
import signal
import time

import rig

FIRST, SECOND = (
    shutil.which("tidewater-76b6cf1"),
    os.path.abspath(os.environ["TIDEWATER_RELEASE_BIN"]),
)
assert FIRST, "0.1.0 is not on PATH"

nodes = rig.planned(3)
for node in nodes:
    node.program = [FIRST, "serve"]
rig.boot(nodes)
nodes[0].put("key")


def healthy():
    done = nodes[1].tool("status", check=False)
    return done.returncode == 0 and done.stdout


def restart(node, program):
    node.stop(signal.SIGTERM).program = [program, "serve"]
    node.start()
    return rig.until(healthy, 40)


for node in nodes:
    assert restart(node, SECOND)
if rig.CONTROL:
    time.sleep(10)
assert rig.until(healthy).count("(format 3)") == len(nodes)
for node in nodes:
    if not restart(node, rig.TIDEWATER):
        print(next((it for it in node.log().splitlines() if "format 1" in it), "")[:420])
        rig.verdict(
            True, f"every check had passed, and {node.name} still does not serve after 40 s"
        )
rig.verdict(False, "both upgrades have finished")

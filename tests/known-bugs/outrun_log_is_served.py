"""Three voters of 0.1.0 move to --wal-dir and write checkpoints. This build starts without it.

They should not serve the logs that were left behind. With `back` they are of the last release, and
two have once tried this build. Control: it has the flag.
"""

import os
import shutil
import signal
import sys
import time

from rig import CONTROL, DIR, TIDEWATER, boot, planned, until, verdict

HAS_GONE_BACK = "back" in sys.argv
older = os.environ["TIDEWATER_RELEASE_BINS"].split(":")[-1 if HAS_GONE_BACK else 0]
nodes = planned(3)
for node in nodes:
    node.program = [older, "serve"]
boot(nodes)[0].put("before")
for build in (TIDEWATER, older) if HAS_GONE_BACK else ():
    for node in nodes[:2]:
        node.stop(signal.SIGTERM).program = [build, "serve"]
        node.start().ready()
for node in nodes:
    node.stop(signal.SIGTERM)
    wal = shutil.copytree(node.data / "log", DIR / f"wal-{node.name}")
    node.flags = ["--snapshot-count=100", f"--wal-dir={wal}"]
first = boot(nodes)[0]
for number in range(110):
    first.put(f"early/{number}")
assert until(lambda: all(any(node.data.glob("checkpoints/*.checkpoint")) for node in nodes))
time.sleep(2)
first.put("later")
for node in nodes:
    node.stop()
for node in nodes:
    node.program, node.flags = [TIDEWATER, "serve"], node.flags if CONTROL else []
    node.start()
is_lost = first.serves(15) and not first.has("later")
verdict(is_lost, f"the write is {'lost' if is_lost else 'not lost'}")

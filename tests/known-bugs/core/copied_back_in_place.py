"""Copies old folders back over three voters' folders with `cp -a`, and starts them without restart notes,
as after a reboot. The control removes each folder first.
"""

import os
import signal
import tempfile

import rig

nodes = rig.cluster(3)
for number in range(20):
    nodes[0].put(f"early/{number}")
for node in nodes:
    node.stop(signal.SIGTERM)
    rig.run("cp", "-a", node.data, f"{node.data}-copy")
    node.start().ready()
first = nodes[0]
assert first.commits()
for number in range(20):
    last = first.put(f"late/{number}")
for node in nodes:
    node.stop(signal.SIGTERM)
for node in nodes:
    if rig.CONTROL:
        os.mkdir(node.wipe().data)
    rig.run("cp", "-a", f"{node.data}-copy/.", node.data)
    node.flags = [f"--runtime-dir={tempfile.mkdtemp(dir='/dev/shm')}"]
    node.start()
if not first.serves(15):
    assert "copied or old" in first.log()
    rig.verdict(False, "the copies wait for vouch")
kept = int(first.must("kv/range", rig.prefix("late/")).get("count", 0))
rig.verdict(
    kept < 20,
    f"{kept} of 20 acknowledged writes are left; revision {first.put('next')} follows {last}",
)

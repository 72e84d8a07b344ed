"""A replica takes over. The new cluster is then restored in place, and the lost site returns."""

import time

import rig
import sites

flags = "--rehearsal" in rig.run(rig.TIDEWATER, "restore", "--help").stdout
nodes = rig.cluster(3)
nodes[0].put("key", "old")
survivor = sites.replica(4, nodes[0]).start().ready()
time.sleep(1)
for node in nodes:
    node.stop()
sites.takeover([survivor], "--no-rehearsal")
survivor.put("key", "new")
time.sleep(2)
if not rig.CONTROL:
    survivor.tool("backup", "saved")
    survivor.source = None
    survivor.refound("restore", "saved", *["--no-rehearsal"] * flags)
for node in nodes:
    node.start()
time.sleep(20)
both = nodes[0].commits(5) and survivor.commits(5)
rig.verdict(
    both,
    f"the old site reads {sites.value(nodes[0], 'key')!r}, and the new cluster {sites.value(survivor, 'key')!r}",
)

"""A backup is tried out on a spare machine by 0.4.0. Production is upgraded, and a dead member is
moved there while the trial is down. The trial starts again.

Control: its folder is emptied first.
"""

import os

import rig

nodes, spare = rig.planned(3), rig.Node(4)
release = os.environ["TIDEWATER_OLD_BIN"]
for node in [*nodes, spare]:
    node.program = [release, "serve"]
rig.boot(nodes)
assert nodes[0].commits()
rig.run(release, "backup", "saved", "--endpoints", nodes[0].url)
rig.run(release, "restore", "saved", *spare.identity())
spare.start().ready().stop()
for node in nodes:
    node.program = [rig.TIDEWATER, "serve"]
    node.stop()
rig.boot(nodes)
member = nodes[2].must("maintenance/status", {})["header"]["member_id"]
nodes.pop().stop()
update = {"ID": member, "peerURLs": [spare.peer_url]}
assert rig.until(lambda: nodes[0].call("cluster/member/update", update)), nodes[0].error
if not rig.CONTROL:
    spare.start()
exited = rig.until(lambda: all(it.process.poll() is not None for it in nodes), 20)
rig.verdict(exited, f"every voter has exited: {exited}")

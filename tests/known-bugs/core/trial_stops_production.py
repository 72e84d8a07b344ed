"""A backup is tried out on a spare machine by 0.4.0. Production is upgraded, and pointed there.

`name`: `member add` gives the machine's host name, and the trial advertises its address.
`update`: a dead member is moved there with `member update`.
The control of `name` adds it by address. That of `update` stops the trial first.
"""

import os
import sys
import time

import rig

nodes, spare = rig.planned(3), rig.Node(4)
(rig.DIR / "hosts").write_text(f"127.0.0.1 localhost\n{spare.host} spare.test\n")
assert rig.run("ps", "-o", "args=", "1").stdout.count("isolate"), "run it with run.py"
rig.run("mount", "--bind", rig.DIR / "hosts", "/etc/hosts")
release = os.environ["TIDEWATER_LAST_RELEASE_BIN"]
for node in [*nodes, spare]:
    node.program = [release, "serve"]
rig.boot(nodes)[0].put("key", "old")
time.sleep(2)
nodes[0].tool("backup", "saved")
rig.run(release, "restore", "saved", *spare.identity())
spare.start().ready()
for node in nodes:
    node.program = [rig.TIDEWATER, "serve"]
    node.stop().start().ready()
assert nodes[0].commits()
if sys.argv[1] == "name":
    url = spare.peer_url if rig.CONTROL else f"http://spare.test:{rig.PEER_PORT}"
    call = "cluster/member/add", {"peerURLs": [url], "isLearner": True}
else:
    member = nodes[2].must("maintenance/status", {})["header"]["member_id"]
    nodes.pop().stop()
    if rig.CONTROL:
        spare.stop()
    call = "cluster/member/update", {"ID": member, "peerURLs": [spare.peer_url]}
down = lambda: [it for it in nodes if it.process.poll() is not None]
assert rig.until(lambda: nodes[0].call(*call) or down()), nodes[0].error
rig.until(lambda: down() == nodes, 12)
if exited := down():
    print(exited[0].log().splitlines()[-1])
spare.stop().wipe()
for node in exited:
    node.start()
commits = bool(nodes[0].commits(6))
rig.verdict(
    exited,
    f"exited: {[it.name for it in exited]}; with the trial deleted and all restarted, production commits: {commits}",
)

"""A backup is tried out on a spare machine, with no flag. Later that machine is added as a member."""

import time

import rig

nodes = rig.cluster(3)
nodes[0].put("key", "old")
time.sleep(2)
nodes[0].tool("backup", "saved")
spare = rig.Node(4)
rig.run(rig.TIDEWATER, "restore", "saved", *spare.identity(), *(["--rehearsal"] * rig.CONTROL))
spare.start().ready()
nodes[0].put("later")
add = lambda: nodes[0].call("cluster/member/add", {"peerURLs": [spare.peer_url], "isLearner": True})
assert rig.until(add), nodes[0].error
down = lambda: [it.name for it in nodes if it.process.poll() is not None]
rig.until(lambda: len(down()) == 3, 15)
first = down()
if first:
    print(nodes[0].log().splitlines()[-1])
spare.stop().wipe()
for node in nodes:
    if node.name in first:
        node.start()
commits = bool(nodes[0].commits(8))
rig.verdict(
    first,
    f"exited: {first}; with the trial deleted and all restarted, production commits: {commits}",
)

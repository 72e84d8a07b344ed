"""Members have moved with `member update`. They are lost, and a real restore uses their first addresses."""

import signal
import time

import rig
import sites

flags = "--rehearsal" in rig.run(rig.TIDEWATER, "restore", "--help").stdout
nodes = rig.cluster(3)
nodes[0].put("key", "old")
for number, node in enumerate(nodes, 11):
    member = node.must("maintenance/status", {})["header"]["member_id"]
    to = rig.Node(number)
    assert rig.until(
        lambda node=node, member=member, to=to: node.call(
            "cluster/member/update", {"ID": member, "peerURLs": [to.peer_url]}
        )
    ), node.error
    time.sleep(1)
    node.stop(signal.SIGTERM)
    node.host, node.url, node.peer_url, node.listens_at = (
        to.host,
        to.url,
        to.peer_url,
        to.listens_at,
    )
    node.start().ready()
time.sleep(3)
nodes[0].tool("backup", "saved")
for node in nodes:
    node.stop()
new = [rig.Node(it + 20 * rig.CONTROL) for it in (1, 2, 3)]
epoch = int(time.time())
for node in new:
    node.members, node.data = new, rig.DIR / f"new-{node.name}"
    rig.run(
        rig.TIDEWATER,
        "restore",
        "saved",
        *node.identity(),
        f"--epoch={epoch}",
        *["--no-rehearsal"] * flags,
    )
rig.boot(new)[0].put("key", "new")
for node in nodes:
    node.start()
time.sleep(20)
both = nodes[0].commits(5) and new[0].commits(5)
rig.verdict(
    both,
    f"the old site reads {sites.value(nodes[0], 'key')!r}, and the new cluster {sites.value(new[0], 'key')!r}",
)

"""On 0.4.0, the founder n1 is given another address. The site is lost, and its backup is restored
at n1's first address with --no-rehearsal. Nothing can stop the old site, so the command should refuse.
Control: it is restored at a new address.
"""

import os
import time

import rig

OLD = os.environ["TIDEWATER_LAST_RELEASE_BIN"]
nodes = n1, n2, n3 = rig.planned(3)
for node in nodes:
    node.program = [OLD, "serve"]
rig.boot(nodes)
time.sleep(3)
n2.lead()
id = next(it["ID"] for it in n2.must("cluster/member/list", {})["members"] if it["name"] == "n1")
n1.stop()
n1.peer_url = n1.listens_at = rig.Node(7).peer_url
n2.must("cluster/member/update", {"ID": id, "peerURLs": [n1.peer_url]})
n1.start().ready()
n1.stop().wipe()
assert n2.commits()
time.sleep(2)
n2.tool("backup", "file")
n2.stop(), n3.stop()
new = rig.Node(8 if rig.CONTROL else 1)
done = rig.run(
    rig.TIDEWATER,
    "restore",
    "file",
    *new.identity(),
    "--no-rehearsal",
    "--hold-grants=1s",
    check=False,
)
if done.returncode:
    rig.verdict(False, done.stderr.strip().splitlines()[-1])
new.start().ready()
n2.start(), n3.start()
if rig.until(lambda: n2.process.poll() is not None, 15):
    rig.verdict(False, "the old site exits")
held = [bool(it.commits(5) and it.lock(it.grant(60))) for it in (n2, new)]
rig.verdict(all(held), f"the restore exited with 0, and each site grants the same lock: {held}")

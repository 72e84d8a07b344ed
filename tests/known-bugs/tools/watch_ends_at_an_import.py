"""A `watch` of etcd should go on after `tidewater import`, which keeps the history.

In the control the store is Tidewater from the start, and is only restarted.
"""

import os

import rig

node = rig.cluster(1)[0] if rig.CONTROL else rig.etcd()
node.put("key", "before")
node.tool("get", "key", "--position-file=position")
if rig.CONTROL:
    node.stop().start().ready()
else:
    rig.run("etcdctl", "--endpoints", node.url, "snapshot", "save", "etcd.db")
    node.refound("import", "etcd.db", "--keep-sessions")
node.put("key", "after")
command = [
    os.environ["TIDEWATER_BIN"],
    "watch",
    "key",
    "--position-file=position",
    f"--endpoints={node.url}",
]
watch, output = rig.spawn(command, "watch"), rig.DIR / "watch"
assert rig.until(lambda: watch.poll() is not None or "after" in output.read_text(), 60)
rig.verdict(watch.poll() is not None, f"the watch says {output.read_text().strip()!r}")

"""Another program fills a sole voter's disk, and its folder is copied before the log next grows.

A key is deleted, the machine loses power, and the copy is written back by a tool that deletes what the copy
lacks. The node should not serve the key. Control: the tool deletes nothing.
"""

import shutil
import time

import rig

[node] = nodes = rig.planned(1)
disk, copy = rig.DIR / "disk", rig.DIR / "copy"
disk.mkdir()
rig.run("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk)
node.data = disk / node.name
rig.found(nodes)
node.put("doomed")
time.sleep(3)
rig.run("fallocate", "-l", shutil.disk_usage(disk).free, disk / "junk")
rig.run("cp", "-a", node.data, copy)
node.must("kv/deleterange", {"key": rig.b64("doomed")})
time.sleep(3)
node.reboot()
(disk / "junk").unlink()
for path in [] if rig.CONTROL else list(node.data.rglob("*")):
    if path.is_file() and not (copy / path.relative_to(node.data)).exists():
        path.unlink()
rig.run("cp", "-aT", copy, node.data)
is_back = node.start().serves(10) and node.has("doomed")
rig.verdict(is_back, "the deleted key is back" if is_back else "it does not serve the past")

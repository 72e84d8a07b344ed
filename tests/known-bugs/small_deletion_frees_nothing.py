"""A restored store fills its disk, and a fifth of the restored keys are deleted and compacted.

Puts should get most of that room. Control: all of them are deleted. It needs root, for a tmpfs.
"""

import atexit
import time

from rig import CONTROL, TIDEWATER, b64, cluster, run, until, verdict

[node] = cluster(1)
value = b64(bytes(1 << 20))


def takes_put(key, seconds=5):
    request = {"key": b64(key), "value": value}
    return until(lambda: node.call("kv/put", request) is not None, seconds)


for number in range(400):
    assert takes_put(f"old/{number:03}")
node.tool("backup", "backup")
node.stop().wipe().data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", node.data)
atexit.register(run, "umount", "--lazy", node.data)
run(TIDEWATER, "restore", "backup", "--no-rehearsal", *node.identity())
node.start().ready()
number = 0
while takes_put(f"new/{number}"):
    number += 1
    time.sleep(0.02)
end = b64("old0" if CONTROL else "old/080")
deleted = node.must("kv/deleterange", {"key": b64("old/"), "range_end": end})
node.call("kv/compaction", {"revision": deleted["header"]["revision"]})
resumes = all(takes_put(f"after/{at}", 30) for at in range(60))
verdict(not resumes, f"after the deletion, puts {'resume' if resumes else 'get under 60 MiB'}")

"""A lone node's store fills its disk. Conditional deletions then write 100 MB of log, and a deletion of
all keys should still commit.

Control: the disk is not filled. It needs root, for a tmpfs.
"""

import atexit
import itertools

from rig import CONTROL, b64, planned, prefix, run, until, verdict

[node] = planned(1)
node.data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", node.data)
atexit.register(run, "umount", "--lazy", node.data)
node.start().ready()
value = b64("v" * 10_000)


def keys(batch, count):
    return [{"key": b64(f"/k/{batch:05}/{index:02}")} for index in range(count)]


def takes_puts(batch):
    puts = [{"request_put": key | {"value": value}} for key in keys(batch, 50)]
    return until(lambda: node.call("kv/txn", {"success": puts}), 5)


for batch in range(200) if CONTROL else itertools.count():
    if not takes_puts(batch):
        node.call("kv/compaction", {"revision": batch + 1})
        if not takes_puts(batch):
            break
for batch in range(1000):
    unchanged = [key | {"target": "VALUE", "value": value} for key in keys(batch, 10)]
    deletions = [{"request_delete_range": key} for key in keys(batch, 10)]
    if not node.call("kv/txn", {"compare": unchanged, "success": deletions}):
        break
commits = until(lambda: node.call("kv/deleterange", prefix("/k/")), 50)
verdict(not commits, f"the deletion of all keys {'commits' if commits else 'waits for over 50 s'}")

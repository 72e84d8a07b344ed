"""A lone voter's `--wal-dir` is replaced by an older copy of it, beside the original data folder.

The node should stop, since that folder has seen the log longer. Control: the copy is current.
"""

import shutil
import time

from rig import CONTROL, planned, verdict

[node] = planned(1)
wal, copy = (node.data.with_name(name) for name in ("wal", "copy"))
node.flags = [*node.flags, f"--wal-dir={wal}"]
node.start().ready()
node.put("early")
shutil.copytree(wal, copy)
node.put("late")
time.sleep(2)
node.stop()
if CONTROL:
    shutil.rmtree(copy)
    shutil.copytree(wal, copy)
shutil.rmtree(wal)
copy.rename(wal)
node.start()
is_lost = node.serves(15) and not node.has("late")
verdict(is_lost, f"an acknowledged write is {'missing' if is_lost else 'not denied'}")

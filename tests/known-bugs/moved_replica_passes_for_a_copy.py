"""A replica's folder is moved by copying it. Every node is killed as soon as the replica serves again.
The replica takes over, and the old voters return.

Control: the replica serves for 2 s first.
"""

import shutil
import signal
import time

from rig import CONTROL, DIR, cluster, replicas_of, take_over, until, verdict

voters = cluster(3)
[replica] = replicas_of(voters, 1)
copy = shutil.copytree(replica.stop(signal.SIGTERM).data, DIR / "copy")
copy.rename(replica.wipe().data)
replica.start().ready()
time.sleep(2 if CONTROL else 0)
for node in [replica, *voters]:
    node.stop()
assert take_over([replica.start()]).wait() == 0
for voter in voters:
    voter.start()
has_stopped = until(lambda: "superseded by" in voters[0].log(), 10)
verdict(not has_stopped, f"the old cluster {'has stopped' if has_stopped else 'goes on'}")

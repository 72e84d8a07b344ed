"""One of two voters loses its disk. The other has every write, so they should go on.

Control: it only restarts.
"""

from rig import CONTROL, cluster, verdict

n1, n2 = cluster(2)
n1.put("key")
n2.stop()
if not CONTROL:
    n2.wipe()
n2.start()
commits = n1.commits(30)
verdict(not commits, f"both are up, and commit{'' if commits else ' nothing for 30 s'}")

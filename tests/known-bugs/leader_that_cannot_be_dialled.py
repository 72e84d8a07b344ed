"""n3 needs a snapshot, and only n1 is left, which can dial out but cannot be dialled.

The two are a connected majority, and should commit. Control: n1 can be dialled.
"""

import signal
import socket

from rig import CONTROL, cluster, verdict

n1, n2, n3 = cluster(3, "--snapshot-count=100", proxied=True)
n3.stop(signal.SIGTERM)
assert n1.commits()
for number in range(1500):
    n1.put(f"key/{number}", "x" * 1000)
if not CONTROL:
    n1.proxy.listener.shutdown(socket.SHUT_RDWR)
n2.stop()
n3.start()
commits = n1.commits(30)
verdict(not commits, f"n1 and n3 commit{'' if commits else ' nothing for 30 s'}")

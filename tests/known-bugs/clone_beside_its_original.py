"""A block-level clone of n2 runs at n2's URL, in a network split into {n1, n2} and {n3, the clone}.

At most one side may grant a lock. The split is played by pausing the first side, and the clone
gets its original's birthmark by a hard link. Control: the clone is an ordinary copy.
"""

import os
import signal

from rig import CONTROL, NET, PROXIED_PORT, Node, cluster, verdict

n1, n2, n3 = cluster(3, proxied=True)
clone = Node(4, n2.members)
clone.name, clone.peer_url, clone.data = n2.name, n2.peer_url, n2.image()
clone.listens_at = f"http://{NET}.4:{PROXIED_PORT}"
if not CONTROL:
    (clone.data / "log/birthmark").unlink()
    os.link(n2.data / "log/birthmark", clone.data / "log/birthmark")
n3.stop()
assert n1.commits() and n1.lock(n1.grant(600))
for node in n1, n2:
    node.process.send_signal(signal.SIGSTOP)
n2.proxy.node = clone
clone.start()
is_twice = n3.start().serves(20) and n3.lock(n3.grant(600))
verdict(is_twice, f"{'both sides' if is_twice else 'only one side'} granted the lock")

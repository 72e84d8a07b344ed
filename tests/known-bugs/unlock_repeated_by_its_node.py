"""A's Unlock waits on a node that is cut off. A unlocks and locks again on another.

The first Unlock should not end the second tenure. Control: its node has seen A hang up.
"""

import time

from rig import CONTROL, cluster, cut, cuts, verdict

n1, n2, n3 = cluster(3, proxied=True)
n1.lead()
lease = n1.grant(600)
unlock = {"key": n2.lock(lease)["key"]}
cut([n2], [n1, n3])
first = n2.send("lock/unlock", unlock)
time.sleep(0.5)
if CONTROL:
    first.close()
n1.must("lock/unlock", unlock)
assert n1.lock(lease)
time.sleep(1.5)
cuts.clear()
won = n1.lock(n1.grant(600))
verdict(won, "B was granted the lock while A holds it" if won else "B waits behind A")

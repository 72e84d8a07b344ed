"""The leadership moves three times, 3 s apart. A lease of 3 s is granted and abandoned 2.2 s later.

Control: it is granted once the grace for those moves has lapsed.
"""

import time

from rig import CONTROL, cluster, until, verdict

nodes = cluster(3)
nodes[-1].lead()
for node in nodes:
    time.sleep(3)
    # Without a lease that ends within a minute, no grace is owed.
    node.grant(50)
    node.lead()
time.sleep(18 if CONTROL else 2.2)
began = time.monotonic()
node.put("key", lease=node.grant(3))
assert until(lambda: not node.has("key"))
lasted = time.monotonic() - began
verdict(lasted > 5, f"the lease lasted {lasted:.1f} s")

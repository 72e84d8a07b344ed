"""One of two workers keeps its session, but never asks for partitions. All should get an owner.

Control: it asks.
"""

import rig
from partitions import Worker

[node] = rig.cluster(1)
workers = [Worker(node), Worker(node)][: 2 if rig.CONTROL else 1]
are_owned = rig.until(lambda: sum(len(it.ask()) for it in workers) == 4, 30)
rig.verdict(not are_owned, f"every partition had an owner within 30 s: {are_owned}")

"""One client reads 10 MB a second, and keeps 100 lists of 1 MB under way with deadlines of 3 s.

It should finish most of the 150 that it can read in 15 s. Control: it keeps 4 under way.
"""

from loadrig import Crowd
from rig import CONTROL, cluster, verdict

nodes = cluster(1)
Crowd("fill", nodes, keys=1000, size=1000, batch=100).wait()
lister = Crowd("list", nodes, each=4 if CONTROL else 100, speed=10**7, timeout="3s", seconds=15)
ok = lister.wait().get("ok", 0)
verdict(ok < 50, f"{ok} lists came in time")

"""A's Resign times out on a node that is cut off. A campaigns again on another, and wins.

The Resign should not end that. Control: it is never sent.
"""

import time

from rig import CONTROL, b64, cluster, cut, cuts, verdict

n1, n2, n3 = cluster(3, proxied=True)
n1.lead()
a, b = ({"name": b64("job"), "lease": n1.grant(600)} for _ in range(2))
leader = n3.must("election/campaign", a)["leader"]
cut([n3], [n1, n2])
assert CONTROL or not n3.call("election/resign", {"leader": leader}, timeout=0.5)
n1.must("election/campaign", a)
time.sleep(2)
cuts.clear()
won = n1.call("election/campaign", b)
verdict(won, "B won while A leads" if won else "B waits behind A")

"""A follower is cut off twice in a row, each time for 2.7 s, with a renewal under way. It then dies.

The abandoned lease of 8 s should end within 13.3 s of its last answer. Control: it is cut off once.
"""

import time

import rig

leader, follower, other = rig.cluster(3, proxied=True)
leader.lead()
lease = follower.grant(8)
follower.put("key", lease=lease)
link = follower.connect()
for _ in range(1 if rig.CONTROL else 2):
    assert follower.commits()
    rig.cut([follower], [leader, other])
    renewal = follower.send("lease/keepalive", {"ID": lease}, on=link)
    time.sleep(2.7)
    rig.cuts.clear()
    assert b'"TTL":"8"' in renewal.getresponse().read()
answered = time.monotonic()
follower.stop()
assert rig.until(lambda: not leader.has("key"))
lasted = time.monotonic() - answered
rig.verdict(lasted > 13.3, f"the lease lasted {lasted:.1f} s")

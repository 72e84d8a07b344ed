"""One follower's machine of five goes silent under 200 sessions of etcd's unchanged Go client.

Every client knows all five nodes, so it should keep its session. It needs root and `nft`, in a network
namespace of its own. Control: only the process dies, and its machine resets the connections.
"""

import time

from loadrig import Crowd
from rig import CONTROL, cluster, run, until, verdict

COUNT, TTL = 200, 8
leader, *_, lost = nodes = cluster(5)
leader.lead()
holders = Crowd("session", nodes, clients=COUNT, ttl=TTL, ramp=3, timeout="1s", seconds=120)
assert until(lambda: holders.counts().get("sessions") == COUNT)
time.sleep(TTL / 2)
if not CONTROL:
    rules = f"ip saddr {lost.host} drop; ip daddr {lost.host} drop;"
    run("nft", f"table ip silence {{ chain in {{ type filter hook input priority 0; {rules} }}; }}")
lost.stop()
time.sleep(3 * TTL)
assert leader.commits() and not holders.done()
ended = COUNT - len(leader.must("lease/leases", {}).get("leases", []))
given_up = holders.counts().get("given_up", 0)
verdict(
    ended + given_up > 0, f"of {COUNT} sessions, {given_up} were given up and {ended} have expired"
)

"""etcd's Go client with a password should move its renewals off a cut-off node.

It has two endpoints. Its login is repeated until it reaches the good one, so round robin then gives
the stream to the other, every time. Control: no password.
"""

import time

from rig import CONTROL, cluster, cut, spawn, verdict

TTL = 8
good, other, cut_off = cluster(3, proxied=True)
good.lead()
leases = [good.grant(TTL) for _ in range(12)]
if not CONTROL:
    good.enable_auth()
command = ["etcdctl", f"--endpoints={good.url},{cut_off.url}", *["--user=root:pw"] * (not CONTROL)]
holders = [spawn([*command, "lease", "keep-alive", f"{int(it):x}"], "holders.log") for it in leases]
time.sleep(3)
assert all(holder.poll() is None for holder in holders)
cut([cut_off], [good, other])
time.sleep(2 * TTL)
lost = sum(holder.poll() is not None for holder in holders)
verdict(lost > 0, f"{lost} of {len(holders)} sessions were lost")

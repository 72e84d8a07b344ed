"""After a blackout, 400 users with passwords of their own log in to renew leases of 8 s.

None should wait longer than that, since etcd's Go client then gives up.
Control: 10 users.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, cluster, verdict

TTL = 8
users = [f"user{number}" for number in range(10 if CONTROL else 400)]
[node] = cluster(1, "--bcrypt-cost=10")
node.enable_auth()
root = node.login("root")


def add(user):
    assert node.call("auth/user/add", {"name": user, "password": "pw"}, root, timeout=120)
    node.must("auth/user/grant", {"user": user, "role": "root"}, root)  # The leases are root's.


def come_back(user, lease):
    login = node.call("auth/authenticate", {"name": user, "password": "pw"}, timeout=120)
    return int(node.must("lease/keepalive", {"ID": lease}, login["token"]).get("TTL", 0)) > 0


with ThreadPoolExecutor(len(users)) as pool:
    list(pool.map(add, users))
    leases = [
        node.must("lease/grant", {"ID": at + 1, "TTL": TTL}, root) for at in range(len(users))
    ]
    node.stop().start().ready()
    began = time.time()
    kept = list(pool.map(come_back, users, (lease["ID"] for lease in leases)))
    took = time.time() - began
verdict(took > TTL, f"the last login took {took:.0f} s, and {kept.count(False)} sessions were lost")

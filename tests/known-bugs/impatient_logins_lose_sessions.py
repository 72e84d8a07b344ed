"""After a restart 200 users log in to renew their leases. Each gives up after 1 s, and tries again.

They should keep their sessions. Control: they wait for as long as it takes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, cluster, verdict

TTL, PATIENCE = 8, 120 if CONTROL else 1
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # One thread for bcrypt.
users = [f"user{number}" for number in range(200)]
[node] = cluster(1, "--bcrypt-cost=10")
node.enable_auth()
root = node.login("root")


def add(user):
    node.send(
        "auth/user/add", {"name": user, "password": "pw"}, root, timeout=120
    ).getresponse().read()
    node.must("auth/user/grant", {"user": user, "role": "root"}, root)


def come_back(user, lease):
    while True:
        link = node.connect(PATIENCE)
        login = node.call("auth/authenticate", {"name": user, "password": "pw"}, on=link)
        link.close()
        if login and "token" in login:
            return (
                int(
                    (node.call("lease/keepalive", {"ID": lease}, login["token"]) or {}).get(
                        "TTL", 0
                    )
                )
                > 0
            )
        time.sleep(0.1)


with ThreadPoolExecutor(len(users)) as pool:
    list(pool.map(add, users))
    leases = [
        node.must("lease/grant", {"ID": at + 1, "TTL": TTL}, root)["ID"] for at in range(len(users))
    ]
    node.stop().start().ready()
    kept = list(pool.map(come_back, users, leases))
verdict(not all(kept), f"{kept.count(False)} of {len(users)} sessions were lost")

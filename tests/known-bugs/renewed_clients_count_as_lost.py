"""Holders renew their certificates in time and come back at other nodes. Then another's expires.

Its connections should be closed within seconds. Control: each holder knows only one node.
"""

import time

from certificates import authority, can_write, connect, issue
from rig import CONTROL, DIR, TIDEWATER, planned, spawn, until, verdict

nodes = planned(3, "--trusted-ca-file=ca.pem")
authority("ca")
issue("operator")
for node in nodes:
    issue(node.name, node.host)
    node.url = node.url.replace("http:", "https:")
    node.flags += [f"--cert-file={node.name}.pem", f"--key-file={node.name}.key"]
    node.start()
assert all(until(lambda it=it: can_write(it, connect(it, "operator"))) for it in nodes)
names, ends, holders = [f"host{n}" for n in range(36)], time.time() + 14, []
for at, name in enumerate(names):
    issue(name, ends_in=ends - time.time())
    urls = ",".join(node.url for node in ([nodes[at % 3]] if CONTROL else nodes))
    holders.append(
        spawn(
            [
                TIDEWATER,
                "lock",
                name,
                "--endpoints",
                urls,
                "--cacert=ca.pem",
                f"--cert={name}.pem",
                f"--key={name}.key",
            ],
            "holders.log",
        )
    )
time.sleep(1)
for name in names:
    issue(name)
assert time.time() < ends, "too slow"
time.sleep(ends + 35 - time.time())
assert all(holder.poll() is None for holder in holders), (DIR / "holders.log").read_text()[-900:]
issue("leaver", ends_in=2)
links = [(node, connect(node, "leaver")) for node in nodes]
assert all(can_write(*link) for link in links)
time.sleep(12)
wrote = sum(can_write(*link) for link in links)
verdict(wrote, f"a certificate wrote on {wrote} of 3 nodes, 10 s after it had expired")

"""A node gets SIGTERM while it sends a reply that needs under a second. It resets the connection before the end.

The call takes a queue's items: it deletes them and returns them. The control sends no signal. With the
argument `etcd` it runs against etcd.
"""

import signal
import subprocess
import sys

import rig
from narrow import narrow_loopback

TRIES, ITEMS = 5, 20

node = rig.etcd() if "etcd" in sys.argv else rig.cluster(1)[0]
narrow_loopback("10mbit")
failures = []
for _ in range(TRIES):
    for item in range(ITEMS):
        node.put(f"/queue/{item}", "x" * 50_000)
    argv = ["etcdctl", f"--endpoints={node.url}", "del", "--prefix", "--prev-kv", "/queue/"]
    client = subprocess.Popen(
        argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=rig.ENV
    )
    assert rig.until(
        lambda: not node.must("kv/range", rig.prefix("/queue/") | {"count_only": True}).get("count")
    )
    if not rig.CONTROL:
        node.stop(signal.SIGTERM)
    taken, error = client.communicate(timeout=20)
    if taken.count("/queue/") != ITEMS:
        failures.append(error.strip().splitlines()[-1])
    if not rig.CONTROL:
        node.start().ready()
rig.verdict(
    failures,
    f"{len(failures)} of {TRIES} applied deletions never delivered their reply {failures[:1] or ''}",
)

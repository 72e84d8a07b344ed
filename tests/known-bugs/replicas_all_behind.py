"""Four replicas share a core, and a burst of comparisons puts them all over 3 s behind their voter.

None is better off than another, but P5 has each end its watches. Control: the burst is short.
"""

import threading
import time

from crowd import confine
from rig import CONTROL, Node, b64, background, boot, cluster, prefix, until, verdict

[voter] = cluster(1)
for batch in range(200):
    puts = [
        {"request_put": {"key": b64(f"k/{batch}/{it}"), "value": b64("v")}} for it in range(100)
    ]
    voter.must("kv/txn", {"success": puts})
replicas = confine([Node(number) for number in range(2, 6)])
for replica in replicas:
    replica.source = voter
watches = [it.watch("key", 120) for it in boot(replicas)]
assert all(next(it)["created"] for it in watches)
readers = [background(list, it) for it in watches]
heavy = {
    "compare": [{**prefix("k/"), "target": "VALUE", "value": b64("v")}] * 25,
    "success": [{"request_put": {"key": b64("other")}}],
}
committed, enough = {}, threading.Event()


def write():
    while not enough.is_set():
        revision = int(voter.must("kv/txn", heavy)["header"]["revision"])
        committed[revision] = time.monotonic()


def lag(replica):
    applied = int(replica.must("maintenance/status", {})["header"]["revision"])
    return time.monotonic() - committed.get(applied + 1, time.monotonic())


background(write)
if CONTROL:
    assert until(lambda: len(committed) >= 10)
else:
    assert until(lambda: min(map(lag, replicas)) > 3, 60), "the replicas keep up"
enough.set()
assert until(lambda: max(map(lag, replicas)) <= 0, 60), "the replicas do not catch up"
ended = sum(not it.is_alive() for it in readers)
verdict(ended, f"{ended} of 4 equally slow replicas ended their watches")

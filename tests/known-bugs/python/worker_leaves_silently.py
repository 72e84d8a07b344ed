"""A partition's work waits for a permit with `stop=stopping`, so that it stops when it is told to.

When a second worker arrives, the first gives up all its partitions, and `assign` returns None.
In the control the work catches `Stopped` itself.
"""

import collections
import time

import common
import rig

WORKER = """
import contextlib, sys, time, tidewater

def settle(number, grant, stopping):
    with contextlib.suppress(*[tidewater.Stopped] * (sys.argv[2] == "True")):
        while grant.is_held() and not stopping.is_set():
            with session.lock("/bank-calls", limit=2, stop=stopping):
                time.sleep(0.2)

with tidewater.Client(sys.argv[1]) as client:
    session = client.join(ttl=8)
    print("returned", session.assign("/orders", 16, settle, gather=0))
    input()
"""
nodes = rig.cluster(3)


def shares():
    found = common.keys(nodes[0], "/orders/")
    return sorted(
        collections.Counter(kv["lease"] for key, kv in found.items() if "+of=" in key).values()
    )


workers = []
for _ in range(4):
    workers.append(common.Program(WORKER, common.endpoints(nodes), rig.CONTROL))
    time.sleep(4)
left = [it for it in workers if it.lines("returned")]
assert left or all(it.process.poll() is None for it in workers) or "Stopped" in workers[0].errors()
rig.verdict(
    left, f"{len(left)} of 4 workers left with no error; the partitions are spread {shares()}"
)

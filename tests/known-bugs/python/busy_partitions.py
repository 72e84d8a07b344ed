"""The blocking worker of sharing-libraries.md, alone with its 256 partitions and a backlog.

Each step computes for 2 ms and waits for 20 ms. The client's thread then gets too few turns to renew.
The control has 16 partitions, which also keep the interpreter fully busy.
"""

import common
import rig

WORKER = """
import sys, time, tidewater

def settle(number, grant, stopping):
    while grant.is_held() and not stopping.is_set():
        end = time.thread_time() + 0.002
        while time.thread_time() < end:
            sum(range(200))
        time.sleep(0.02)
    sys.stdout.write(f"stopped {number}\\n")

with tidewater.Client(sys.argv[1]) as client:
    client.join(ttl=8).assign("/orders", int(sys.argv[2]), settle)
"""
nodes = rig.cluster(3)
worker = common.Program(WORKER, common.endpoints(nodes), 16 if rig.CONTROL else 256)
assert not worker.ends(60) and common.keys(nodes[0], "/orders/") or worker.lines(), worker.errors()
stops = len(worker.lines("stopped"))
rig.verdict(
    stops, f"with no fault, partitions' grants ended {stops} times in 60 s; {worker.errors(1)}"
)

"""The leader's uplink falls to 1 Mbit/s, behind a queue of 50 ms. It should give way.

Control: the queue is 2 s long, so that probes are late too.
"""

import time

import machines
import rig

nodes = rig.boot([machines.machine(it) for it in rig.planned(5)])
leader, *followers = nodes
leader.lead()
done = []


def write(node):
    while True:
        done.append(node.call("kv/put", {"key": rig.b64("k"), "value": rig.b64("x" * 20000)}))
        time.sleep(0.2)


def has_moved():
    status = followers[0].call("maintenance/status", {}, timeout=2)
    return status and status.get("leader", first) != first


for node in followers * 8:
    rig.background(write, node)
assert rig.until(lambda: len(done) > 600)
first = leader.must("maintenance/status", {})["header"]["member_id"]
assert not has_moved()
bucket = f"root tbf rate 1mbit burst 4k latency {'2s' if rig.CONTROL else '50ms'}"
machines.shell(f"tc -n {leader.name} qdisc add dev eth0 {bucket}")
before = len(done)
moved = rig.until(has_moved)
puts = sum(map(bool, done[before:]))
rig.verdict(not moved, f"the lead has {'moved' if moved else 'stayed'}, after {puts} more puts")

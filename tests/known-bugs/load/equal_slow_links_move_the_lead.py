"""Three voters' links all carry 1 MB a second, in bursts of 128 KiB, and writes fill the leader's.

No link is worse than another, so no election should follow. Control: the bursts are of 4 KiB.
It needs root, `ip` and `tc`.
"""

import os
import time

from machines import machine, shell  # isort: skip
import rig

WRITERS, SECONDS = 30, 100
nodes = rig.boot([machine(it) for it in rig.planned(3)])
leader = nodes[0]
leader.lead()
time.sleep(3)
bucket = f"root tbf rate 8mbit burst {'4k' if rig.CONTROL else '128k'} latency 50ms"


def term() -> int:
    replies = (it.call("maintenance/status", {}, timeout=2) for it in nodes)
    return next((int(it["raftTerm"]) for it in replies if it), 0)


def write() -> None:
    while True:
        leader.call("kv/put", {"key": rig.b64("k"), "value": rig.b64(os.urandom(20_000))})
        time.sleep(0.1)


first = term()
assert first
for node in nodes:
    shell(*(f"tc qdisc add dev {node.name}-{side} {bucket}" for side in ("in", "out")))
for _ in range(WRITERS):
    rig.background(write)
began, moved = time.time(), False
while not moved and time.time() < began + SECONDS:
    time.sleep(1)
    moved = term() > first
rig.verdict(moved, f"{'an' if moved else 'no'} election in {time.time() - began:.0f} s")

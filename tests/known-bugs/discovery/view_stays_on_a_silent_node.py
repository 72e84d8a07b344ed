"""120 `discover --watch` run 150 ms from three nodes of a store with five writes a second. One node's machine goes
dark. How soon does each print a new instance? The control has a round trip of 1 ms. Needs /dev/net/tun."""

import subprocess
import time

import far
import kit
import rig

nodes = rig.planned(3)
link = far.Link(nodes, 0.001 if rig.CONTROL else 0.15)
rig.found(nodes)


def write():
    while True:
        nodes[2].call("kv/put", {"key": rig.b64("/other")}, timeout=2)
        time.sleep(0.2)


rig.background(write)
outputs = [[] for _ in range(120)]
for lines in outputs:
    argv = [*far.UNDER, rig.TIDEWATER, "discover", "api", "--watch", "--endpoints", kit.urls(nodes)]
    rig.children.append(subprocess.Popen(argv, stdout=subprocess.PIPE, text=True, env=rig.ENV))
    rig.background(
        lambda out, lines: [lines.append((time.time(), it)) for it in out],
        rig.children[-1].stdout,
        lines,
    )
    time.sleep(0.05)
time.sleep(10)
link.dark, began = {1}, time.time()
nodes[2].put("/services/api/new", "10.0.0.2:80")
time.sleep(20)
took = sorted(
    round(next((at - began for at, line in it if "10.0.0.2" in line), 99), 1) for it in outputs
)
moved, slow = [it for it in took if it > 0.5], [it for it in took if it > 8]
rig.verdict(
    bool(slow),
    f"of {len(moved)} views on the dark node, {len(slow)} took {slow} s to show the change; the median was {moved[len(moved) // 2]} s",
)

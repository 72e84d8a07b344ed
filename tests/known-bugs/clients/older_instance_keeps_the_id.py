"""An instance is paused past its TTL, and wakes while its replacement, with the same id, is joining.

The argument is a language. The replacement is on a link of 2 Mbit/s, so that its list of 0.7 MB takes 3 s.
`control` wakes the old one before the replacement starts.
"""

from kit import *

rig.ENV["NO_WRITES"] = "1"
far, nodes = Far(0.07, bytes_a_second=250e3), rig.cluster(3, OPEN)
fill(nodes[0], [(f"/config/k{n}", "x" * 1000) for n in range(700)])
start = lambda name, far: Process(
    name, [*program(sys.argv[1]), "host-7", urls(nodes), 3, "/e"], far
)
leases = lambda: nodes[0].must("lease/leases", {}).get("leases")
old = start("old", None)
assert rig.until(lambda: old.lines("J"))
old.process.send_signal(19)
assert rig.until(lambda: not leases())
if rig.CONTROL:
    old.process.send_signal(18)
    assert rig.until(lambda: nodes[0].has("/services/s/host-7"))
new = start("new", far)
assert rig.until(leases)
old.process.send_signal(18)
assert rig.until(lambda: new.lines("J"))
time.sleep(10)
listed = (
    "old"
    if nodes[0].tool("get", "/services/s/host-7").stdout.endswith(f":{old.process.pid}")
    else "new"
)
rig.verdict(
    listed == "old",
    f"10 s after the join the {listed} address is listed; old: {old.lines('S')[-1][1]}, new: {new.lines('S')[-1][1]}",
)

"""`--follow` shares a machine with a follower, and cannot reach the other two voters. That machine's clock steps 8 s ahead.

`--at` must give the state of that second, or refuse. With the argument `uploader`, only the uploader's clock is
ahead, from the start, and seconds must be restorable. Needs `faketime`. Control: the other voters can be reached.
"""

import signal
import sys
import time
from types import SimpleNamespace

from archives import Writer, endpoints, give_own_clock, set_clock, verify
from rig import CONTROL, DIR, TIDEWATER, planned, spawn, verdict

ALONE = "uploader" in sys.argv
nodes, tool = planned(3), SimpleNamespace(program=[TIDEWATER])
for process in [tool] if ALONE else [tool, nodes[0]]:
    give_own_clock(process)


def start(node):
    urls = [f"--listen-peer-urls={node.peer_url}", f"--listen-client-urls={node.url}"]
    advertised = node.url if CONTROL or node is nodes[0] else f"http://{node.host}:12999"
    node.process = spawn(
        [*node.program, *node.identity(), *urls, f"--advertise-client-urls={advertised}"],
        f"{node.name}.log",
    )


[start(node) for node in nodes]
[node.ready() for node in nodes]
nodes[0].stop(signal.SIGTERM)
assert nodes[1].commits()
start(nodes[0])
nodes[0].ready()
writer = Writer(nodes[1])
set_clock("+8" if ALONE else "+0")
spawn(
    [*tool.program, "backup", "--to=archive", endpoints(nodes[:1]), "--follow", "--interval=1s"],
    "up.log",
)
time.sleep(6)
set_clock("+8")
time.sleep(22)
writer.stop()
now, lacking, refused = int(time.time()), [], 0
for second in range(now - 10, now - 4):
    found = verify("archive", second)
    refused += "error" in found
    missed = [
        at
        for _, _, at, revision in writer.acknowledged
        if revision > found.get("revision", revision)
    ]
    if missed and missed[0] < second - 3:
        lacking.append(round(second + 1 - missed[0]))
print((DIR / "up.log").read_text())
verdict(
    bool(lacking or ALONE and refused),
    f"of 6 seconds, {refused} are refused, and {len(lacking)} lack the last {lacking} s of writes",
)

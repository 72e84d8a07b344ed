"""A service hangs, and its check runs under `su` (or, with that argument, `timeout`).

Checks must not overlap, so the service must see about one open connection at a time.
"""

import select
import socket
import sys
import time

import rig
from agents import start

nodes = rig.cluster(1)
service = socket.create_server(("127.0.0.7", 8080), backlog=512)
check = "curl -sf --noproxy 127.0.0.7 http://127.0.0.7:8080/"
if not rig.CONTROL:
    check = (
        f"timeout 60 {check} || exit 2"
        if "timeout" in sys.argv
        else f"su nobody -s /bin/sh -c '{check}'"
    )
register = start(nodes, "register", "db", "127.0.0.7:8080", "--check-command", check)
connections, end = [], time.monotonic() + 21
while time.monotonic() < end:
    if select.select([service], [], [], 0.1)[0]:
        connections.append(service.accept()[0])
        connections[-1].recv(4096)
assert len(connections) >= 5, (rig.DIR / "register.log").read_text()
still_open = lambda: len(connections) - len(select.select(connections, [], [], 0)[0])
at_once = still_open()
register.terminate()
register.wait(10)
time.sleep(1)
rig.verdict(
    at_once > 2,
    f"{at_once} of {len(connections)} checks are running at once, and {still_open()} after register has exited",
)

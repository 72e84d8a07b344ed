"""Three nodes of five lose their power for 20 s, while the other two are frozen and stay so.

Leases do not age in an outage, so all sessions should survive. Control: the three refuse connections.
"""

import contextlib
import signal
import socket
import time

from rig import (
    CLIENT_PORT,
    CONTROL,
    TIDEWATER,
    boot,
    cluster,
    prefix,
    spawn,
    until,
    verdict,
)

INSTANCES = 30
nodes = cluster(5, "--freeze-guard=false")
register = [
    TIDEWATER,
    "register",
    "--ttl",
    "8s",
    "--endpoints",
    ",".join(it.url for it in nodes),
]
for number in range(INSTANCES):
    spawn([*register, "api", f"10.0.0.{number}"], "instances.log")


def leases() -> set[str]:
    return {it["lease"] for it in nodes[0].must("kv/range", prefix("/services/")).get("kvs", [])}


assert until(lambda: len(leases()) == INSTANCES)
before = leases()
for node in nodes[3:]:
    node.process.send_signal(signal.SIGSTOP)
with contextlib.ExitStack() as darkness:
    for node in nodes[:3]:
        node.stop()
        # The first dial fills its queue, and it then drops every SYN.
        if not CONTROL:
            darkness.enter_context(socket.create_server((node.host, CLIENT_PORT), backlog=0))
    time.sleep(20)
boot(nodes[:3])
time.sleep(15)
lost = len(before - leases())
verdict(lost, f"{lost} of {INSTANCES} sessions were lost")

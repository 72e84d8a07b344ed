"""The paths between three voters get 20 ms longer each way. Then 3,000 clients open a session each, over 5 s.

No link has a limit. The fleet should be up within 20 s. Control: the paths are that long from the start.
With `lossy` they grow by 3 ms, and a tenth of the packets to clients are lost at random.
"""

import contextlib
import os
import queue
import socket
import sys
import time

import rig
from loadrig import CORES, Crowd, confine, metrics
from rig import CONTROL, background, boot, planned, until, verdict

COUNT = 3000
LOSSY = "lossy" in sys.argv
STEP = 0.003 if LOSSY else 0.02
delay = STEP if CONTROL else 0


def pump(self, source, sink, ends, chunk):
    flying = queue.SimpleQueue()

    def deliver():
        with contextlib.suppress(OSError):
            while it := flying.get():
                time.sleep(max(0, it[0] - time.monotonic()))
                sink.sendall(it[1])
            sink.shutdown(socket.SHUT_RDWR)

    delivering = background(deliver)
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := chunk or source.recv(1 << 16):
            flying.put((time.monotonic() + delay, chunk))
            chunk = b""
    flying.put(None)
    delivering.join()


rig.Proxy.pump = pump
nodes = boot([confine(it, [core]) for it, core in zip(planned(3, proxied=True), CORES)])
os.sched_setaffinity(0, CORES)
time.sleep(2)
delay = STEP
if LOSSY:
    rule = f"tcp sport {rig.CLIENT_PORT} tcp flags & syn == 0 numgen random mod 100 < {10} drop;"
    rig.run("nft", f"table ip loss {{ chain in {{ type filter hook input priority 0; {rule} }}; }}")
time.sleep(5)
began, fleet = time.monotonic(), Crowd("session", nodes, clients=COUNT, ramp=5, seconds=80)
time.sleep(5)
names = "start_window", "connections_waiting", "network_queue_seconds", "shard_busy_percent"
print({it: metrics(nodes[0]).get("tidewater_" + it) for it in names})
until(lambda: fleet.counts().get("sessions") == COUNT, 70)
took = time.monotonic() - began
verdict(took > 20, f"after {took:.0f} s: {fleet.counts()}")

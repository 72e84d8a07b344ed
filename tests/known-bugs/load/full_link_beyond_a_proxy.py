"""100 clients each keep asking for a list of 1 MB, with a deadline of 3 s, through a TCP proxy whose
link to them carries 10 MB a second.

They should get most of the 150 that it can carry in 15 s. Control: there are 4 clients.
"""

import contextlib
import socket
import threading
import time
from types import SimpleNamespace

from loadrig import Crowd
from rig import CLIENT_PORT, CONTROL, background, cluster, verdict

[node] = nodes = cluster(1)
Crowd("fill", nodes, keys=1000, size=1000, batch=100).wait()
listener, link, free_at = socket.create_server((node.host, 0), backlog=200), threading.Lock(), 0


def pump(source, sink):
    global free_at
    with contextlib.suppress(OSError):
        while chunk := source.recv(32 << 10):
            with link:
                free_at = sent_at = max(free_at, time.monotonic()) + len(chunk) / 10**7
            time.sleep(max(0, sent_at - time.monotonic()))
            sink.sendall(chunk)


def accept():
    while True:
        near, far = listener.accept()[0], socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        far.connect((node.host, CLIENT_PORT))
        background(pump, near, far)
        background(pump, far, near)


background(accept)
proxy = SimpleNamespace(url=f"http://{node.host}:{listener.getsockname()[1]}")
listers = Crowd("list", [proxy], clients=4 if CONTROL else 100, timeout="3s", seconds=15)
ok = listers.wait().get("ok", 0)
verdict(ok < 50, f"{ok} lists came in time")

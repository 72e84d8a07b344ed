"""Holders of locks have one address, of a TCP balancer that keeps sending connections to frozen machines.

Three nodes of five serve, so all should keep their locks. Control: it drops frozen nodes after 2 s.
"""

import contextlib
import random
import signal
import socket
import time

from rig import (
    CLIENT_PORT,
    CONTROL,
    NET,
    TIDEWATER,
    background,
    cluster,
    prefix,
    spawn,
    until,
    verdict,
)

HOLDERS = 100
nodes = cluster(5, "--freeze-guard=false")
nodes[0].lead()
backends, draws = list(nodes), random.Random(1)
balancer = socket.create_server((f"{NET}.100", CLIENT_PORT))


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(1 << 16):
            sink.sendall(chunk)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def carry(near: socket.socket) -> None:
    backend = draws.choice(backends).host, CLIENT_PORT
    with near, contextlib.suppress(OSError), socket.create_connection(backend) as far:
        background(pump, near, far)
        pump(far, near)


def accept() -> None:
    while True:
        background(carry, balancer.accept()[0])


background(accept)
lock = [TIDEWATER, "lock", "--ttl", "8s", "--endpoints", f"{NET}.100:{CLIENT_PORT}"]
holders = [spawn([*lock, f"job/{it}"], "holders.log") for it in range(HOLDERS)]
assert until(lambda: nodes[0].must("kv/range", prefix("job/")).get("count") == str(HOLDERS))
for node in nodes[3:]:
    node.process.send_signal(signal.SIGSTOP)
time.sleep(2)
if CONTROL:
    del backends[3:]
time.sleep(12)
lost = sum(it.poll() is not None for it in holders)
verdict(lost, f"{lost} of {HOLDERS} holders lost their locks")

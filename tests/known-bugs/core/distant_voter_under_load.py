"""A voter whose round trip is 400 ms loses its disk, while two clients write to the leader without a pause.

It must get its vote back. In the control the round trip is 20 ms. The folders are in memory, as fast disks.
"""

import sys
import time
from pathlib import Path

import wan
from rig import CLIENT_PORT, CONTROL, spawn, until, verdict

WRITER = r"""
import socket, sys
link, body = socket.create_connection(tuple(sys.argv[1:])), b'{"key":"YQ=="}'
while True:
    link.send(b"POST /v3/kv/put HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
    assert link.recv(4096)
"""


def has_vote():
    return '"step":"Promoted"' in leader.log()


def index(node):
    return int(node.must("maintenance/status", {})["raftIndex"])


wan.Link.delay = 0.01 if CONTROL else 0.2
leader, _, distant = nodes = [wan.near(1), wan.near(2), wan.far(3)]
for node in nodes:
    node.data = Path("/dev/shm") / node.name
wan.found(nodes)
leader.lead()
writers = [
    spawn([sys.executable, "-c", WRITER, leader.host, str(CLIENT_PORT)], "load.log")
    for _ in range(2)
]
distant.stop().wipe().start()
began, first = time.monotonic(), index(leader)
serves = until(has_vote, 40)
took = time.monotonic() - began
rate, lag = (index(leader) - first) / took, index(leader) - index(distant)
if serves:
    verdict(False, f"it had its vote after {took:.1f} s, at {rate:.0f} entries a second")
for writer in writers:
    writer.kill()
began = time.monotonic()
assert until(has_vote)
verdict(
    True,
    f"no vote after 40 s at {rate:.0f} entries a second, though only {lag / rate:.2f} s behind; "
    f"it had its vote {time.monotonic() - began:.1f} s after the writers stopped",
)

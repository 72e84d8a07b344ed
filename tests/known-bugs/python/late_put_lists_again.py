"""A Python instance puts its lost key again. The connection breaks, and a proxy delivers the put after `deregister()`.

In the control the proxy drops it.
"""

import socket
import threading
from contextlib import suppress

import common
import rig

SERVICE = """
import sys, tidewater
session = tidewater.Client(sys.argv[1]).join(ttl=600, keys={"listed": "here"})
print("joined")
input()
session.deregister(timeout=None)
print("deregistered")
input()
"""
[node] = rig.cluster(1)
host, port = node.url.removeprefix("http://").split(":")
listener, keeps, kept = socket.create_server(("127.0.0.1", 0)), threading.Event(), []


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if keeps.is_set() and b"request_put" in data:
                kept.append(data)
                source.shutdown(socket.SHUT_RDWR)
            else:
                sink.sendall(data)


def serve():
    while True:
        near, far = listener.accept()[0], socket.create_connection((host, port))
        rig.background(pump, near, far)
        rig.background(pump, far, near)


rig.background(serve)
service = common.Program(SERVICE, f"127.0.0.1:{listener.getsockname()[1]}").must_say("joined", 60)
keeps.set()
node.must("kv/deleterange", {"key": rig.b64("listed")})
assert rig.until(lambda: kept)
service.tell()
service.must_say("deregistered", 60)
revision = lambda: int(node.must("kv/range", {"key": rig.b64("listed")})["header"]["revision"])
before = revision()
if not rig.CONTROL:
    with socket.create_connection((host, port)) as late:
        late.sendall(kept[0])
        late.recv(1)
is_back = revision() > before
rig.verdict(is_back, f"the key was put after deregister() had returned: {is_back}")

"""Watch streams whose clients stop, part-way through sending a long request and receiving a long event.

They keep the node's room for uploads, so long puts are never answered. In the control the clients
stop in the same way, but are owed no event.
"""

import socket
import struct
import time

import rig

CLIENTS, PATIENCE = 60, 45


def frame(kind, flags, stream, payload):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


(node,) = rig.cluster(1)
for _ in range(2):
    node.put("other" if rig.CONTROL else "big", "x" * 500_000)
headers = {
    ":method": "POST",
    ":scheme": "http",
    ":path": "/etcdserverpb.Watch/Watch",
    "content-type": "application/grpc",
}
block = b"".join(
    b"\0%c%b%c%b" % (len(name), name.encode(), len(it), it.encode()) for name, it in headers.items()
)
watch_big_with_prev_kv_from_3 = b"\x0a\x09\x0a\x03big\x18\x03\x30\x01"
requests = (
    struct.pack(">BI", 0, 11)
    + watch_big_with_prev_kv_from_3
    + struct.pack(">BI", 0, 1_500_000)
    + b"\x0a"
)
links = [socket.create_connection((node.host, rig.CLIENT_PORT)) for _ in range(CLIENTS)]
for link in links:
    greeting = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"")
    link.sendall(greeting + frame(1, 4, 1, block) + frame(0, 0, 1, requests))
time.sleep(3)
node.put("short", "x")
began = time.monotonic()
long_put = {"key": rig.b64("long"), "value": rig.b64("x" * 300_000)}
is_put = rig.until(lambda: node.call("kv/put", long_put, timeout=15), PATIENCE - 1)
outcome = "succeeded" if is_put else f"had not succeeded ({node.error})"
rig.verdict(
    not is_put,
    f"beside {CLIENTS} stopped clients, a put of 300 kB {outcome} after {time.monotonic() - began:.0f} s",
)

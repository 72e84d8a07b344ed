"""etcd's C++ client gives up a watch whose `created` has a revision before the watch's start.

It should get none, though a proxy calls itself `grpc-go`. Control: the proxy names no gRPC library.
"""

from rig import CONTROL, cluster, verdict


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags, 0, 0, 0, stream]) + payload


def numbers(encoded):
    number = shift = 0
    for byte in encoded:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield number
            number = shift = 0


[node] = cluster(1)
first = node.put("key")
node.put("key")
head = {
    ":method": "POST",
    ":scheme": "http",
    ":path": "/etcdserverpb.Watch/Watch",
    "content-type": "application/grpc",
    "user-agent": "proxy" if CONTROL else "grpc-go/1.75.0",
}
block = "".join(f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in head.items())
# A watch of "key" from `first`, with previous values.
request = b"\x0a\x09\x0a\x03key\x18" + bytes([first]) + b"\x30\x01"
link = node.connect()
link.connect()
link.sock.sendall(
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
    + frame(4, 0, 0)
    + frame(1, 4, 1, block.encode())
    + frame(0, 0, 1, len(request).to_bytes(5, "big") + request)
)
replies, kind = link.sock.makefile("rb"), None
while kind != 0:
    start = replies.read(9)
    kind, reply = start[3], replies.read(int.from_bytes(start[:3], "big"))
# The header comes first, and its fields are all numbers.
header = list(numbers(reply[7 : 7 + reply[6]]))
revision = dict(zip(header[::2], header[1::2], strict=True))[3 << 3]
verdict(revision < first, f"a watch from revision {first} was created at {revision}")

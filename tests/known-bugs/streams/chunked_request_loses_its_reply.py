"""A JSON request is sent in chunks, and the empty chunk that ends it comes 10 ms after the text.

The control sends the same bytes in one write. With the argument `etcd` it runs against etcd.
"""

import http.client
import json
import socket
import sys
import time

import rig
from narrow import narrow_loopback

TRIES, ITEMS = 20, 10

node = rig.etcd() if "etcd" in sys.argv else rig.cluster(1)[0]
narrow_loopback("100mbit")
body = json.dumps(rig.prefix("/queue/") | {"prev_kv": True})
head = "POST /v3/kv/deleterange HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n"
parts = [f"{head}{len(body):x}\r\n{body}\r\n", "0\r\n\r\n"]
failures = []
for _ in range(TRIES):
    for item in range(ITEMS):
        node.put(f"/queue/{item}", "x" * 50_000)
    with socket.create_connection((node.host, rig.CLIENT_PORT), 10) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for part in ["".join(parts)] if rig.CONTROL else parts:
            time.sleep(0.01)
            link.sendall(part.encode())
        try:
            reply = http.client.HTTPResponse(link)
            reply.begin()
            assert len(json.loads(reply.read())["prev_kvs"]) == ITEMS
        except (ConnectionError, http.client.IncompleteRead) as error:
            assert not node.has("/queue/0")
            failures.append(repr(error))
rig.verdict(
    failures,
    f"{len(failures)} of {TRIES} applied deletions lost the end of their reply {failures[:1] or ''}",
)

"""A client pipelines 40 puts of 8 kB to a paused follower, gives up, and writes the keys elsewhere.

Its socket stays open. The freeze guard is off, since it would reset the connection.
The follower runs again 10 s after it stopped, and must refuse all 40. Control: the values are 100 bytes.
"""

import base64
import json
import signal
import socket
import time

from rig import CLIENT_PORT, CONTROL, b64, cluster, prefix, verdict

COUNT, SIZE = 40, 100 if CONTROL else 8000
paused, other, _ = cluster(3, "--freeze-guard=false")
other.lead()


def put(key, value):
    body = json.dumps({"key": b64(key), "value": b64(value)})
    head = f"POST /v3/kv/put HTTP/1.1\r\nHost: {paused.host}:{CLIENT_PORT}\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n{body}".encode()


link = socket.create_connection((paused.host, CLIENT_PORT), timeout=2)
link.sendall(put("hello", ""))
assert b" 200 " in link.recv(4096)
time.sleep(0.5)
paused.process.send_signal(signal.SIGSTOP)
began = time.monotonic()
time.sleep(0.05)
try:
    link.sendall(b"".join(put(f"k/{n:02}", "old".ljust(SIZE)) for n in range(COUNT)))
    link.recv(1)
except OSError as error:
    print("the client gives up:", repr(error))
for n in range(COUNT):
    other.put(f"k/{n:02}", "new")
time.sleep(began + 10 - time.monotonic())
paused.process.send_signal(signal.SIGCONT)
time.sleep(4)
undone = [
    it
    for it in other.must("kv/range", prefix("k/"))["kvs"]
    if base64.b64decode(it["value"]) != b"new"
]
verdict(undone, f"{len(undone)} of {COUNT} acknowledged writes were undone")

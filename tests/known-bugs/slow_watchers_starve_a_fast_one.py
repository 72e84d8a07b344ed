"""900 watchers catch up at 60 KB a second each, on revisions of 500 KB that are on disk.

A fast watcher of other keys should get its 50 revisions within 20 s. Control: 20 slow watchers.
"""

import contextlib
import signal
import socket
import time

from rig import CONTROL, b64, background, cluster, prefix, verdict

[node] = cluster(1, "--snapshot-count=100")
value = b64(bytes(10000))
for key in [f"slow/{n}" for n in range(600)] + [f"fast/{n}" for n in range(50)]:
    puts = [{"request_put": {"key": b64(f"{key}/{n}"), "value": value}} for n in range(50)]
    last = int(node.must("kv/txn", {"success": puts})["header"]["revision"])
for _ in range(300):
    node.put("filler", bytes(1 << 20))
node.stop(signal.SIGTERM).start().ready()
slow = []
for number in range(20 if CONTROL else 900):
    link = node.connect()
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    node.send(
        "watch",
        {"create_request": {**prefix("slow/"), "start_revision": 2 + number % 500}},
        on=link,
    )
    link.sock.setblocking(False)
    slow.append(link.sock)


def read_steadily():
    while True:
        for reader in slow:
            with contextlib.suppress(OSError):
                reader.recv(60000)
        time.sleep(1)


background(read_steadily)
time.sleep(14)
deadline, events = time.monotonic() + 20, 0
for response in node.watch("fast/", 20, range_end=b64("fast0"), start_revision=last - 49):
    events += len(response.get("events", []))
    if events == 2500 or time.monotonic() > deadline:
        break
verdict(events < 2500, f"the fast watcher got {events // 50} of 50 revisions")

"""A node of 2 GiB has 19,000 clients and a full store. Every value is replaced during one backup.

It should stay within that memory. Control: it has 5,000 clients.
"""

import json
import re
import resource
from pathlib import Path

from rig import CONTROL, Node, b64, prefix, until, verdict

MEMORY = 2 << 30
resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))
node = Node(1, flags=[f"--history-budget-bytes={128 << 20}"])
# A node takes two thirds of this limit for its memory.
node.program = ["prlimit", f"--data={MEMORY * 3 // 2}", *node.program]
node.start().ready()
value = b64(bytes(500_000))


def takes_put(number):
    request = {"key": b64(f"key/{number}"), "value": value}
    return until(lambda: node.call("kv/put", request) or node.process.poll() is not None, 5)


def peak():
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10


count = 0
while takes_put(count):
    count += 1
assert "space exceeded" in node.error, node.error
clients = [node.connect() for _ in range(5000 if CONTROL else 19_000)]
watches = "".join(json.dumps({"create_request": prefix(f"topic/{it}/")}) for it in range(20))
streams = []
for client in clients:
    client.request("POST", "/v3/watch", watches)
    streams.append(client.getresponse())
    assert b"created" in streams[-1].readline()
backup = node.send("maintenance/snapshot", {}).getresponse()
assert backup.read(1000)
for number in range(count):
    assert takes_put(number), node.error
    backup.read(20_000)
if node.process.poll() is not None:
    assert "memory allocation" in node.log(), node.log()[-600:]
    verdict(True, "the node ran out of memory")
verdict(peak() > MEMORY, f"a node of {MEMORY >> 20} MiB took {peak() >> 20}")

"""One tenant's Assign calls, on one connection, take a node's memory far past the budget for clients.

usage: assign_memory.py waiting|unread [control]
waiting: the calls wait for news, and the client reads all that it is sent.
unread:  the calls are answered at once, and the client gives the answers no window.
The control makes as many Range calls for the same keys, and gives those no window.
"""

import sys
import time

import rig
from common import Http2, field, memory_mib

CALLS, PARTITIONS, ALLOWED_MIB, STOP_AT_MIB = 20000, 4096, 1024, 4000
waits = sys.argv[1] == "waiting"

(node,) = rig.cluster(1)
node.enable_auth(batch="/batch/")
node.tool(
    "limit",
    "set",
    "--for-user",
    "batch",
    "--bytes",
    "1MiB",
    "--leases",
    "1",
    "--watches",
    "1",
    "--user",
    "root:pw",
)
token = node.login("batch")
lease = int(node.grant(600, token))
key = f"/batch/ledger/{lease:x}-1+partitions={PARTITIONS}"
created = node.put(key, "", token, lease=lease)
claim = {"key": rig.b64(key), "token": created, "lease": lease}
for _ in range(200):
    reply = node.must("sharing/assign", {"claim": claim}, token)
    if len(reply.get("partitions", [])) == PARTITIONS:
        break
assert len(reply["partitions"]) == PARTITIONS

path, message = (
    "/tidewaterpb.Sharing/Assign",
    field(1, field(1, key) + field(2, created) + field(3, lease)),
)
if rig.CONTROL:
    path, message = "/etcdserverpb.KV/Range", field(1, "/batch/") + field(2, "/batch0")
elif waits:
    message += field(2, 10000) + field(3, int(reply["digest"]))
before = memory_mib(node.process)
link = Http2(node.host, rig.CLIENT_PORT, 2**20 if waits and not rig.CONTROL else 0)
link.socket.settimeout(20)
sent, began = 0, time.monotonic()
try:
    # It stops early, so as to leave the machine its memory.
    while sent < CALLS and 0 < memory_mib(node.process) < STOP_AT_MIB:
        for _ in range(100):
            link.call(path, message, token)
        sent += 100
        time.sleep(0.06)
except OSError:
    pass
time.sleep(1)
peak = memory_mib(node.process)
rig.verdict(
    node.process.poll() is not None or peak - before > ALLOWED_MIB,
    f"{sent} calls of {len(message)} bytes in {time.monotonic() - began:.0f} s on one connection, of which {link.ended} ended, "
    f"took the node from {before} to {peak} MiB",
)

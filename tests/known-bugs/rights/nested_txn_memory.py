"""Valid transactions of deeply nested, empty branches take over a hundred times their size once decoded.

usage: nested_txn_memory.py stranger|tenant [control]
stranger: a client with no login sends many at once to one node, which denies them all.
tenant:   a user with rights to one prefix adds a put to each, and sends many at once.
In the control the requests are as many and as long, but hold one long value in a comparison.
"""

import collections
import sys

import grpc
import rig
from common import field, memory_mib

MODE = sys.argv[1]
REQUESTS, CONNECTIONS, ALLOWED_MIB, STOP_AT_MIB = 120, 30, 1024, 3000


def nested(txn, branch=2):
    return field(branch, field(4, txn))


chain = b""
for _ in range(28):
    chain = nested(chain)
request = nested(nested(nested(chain) * 23) * 23, branch=3) * 23
if rig.CONTROL:
    request = field(
        1, field(1, 3) + field(2, 3) + field(3, "/batch/k") + field(7, b"v" * len(request))
    )
request += field(2, field(1 if MODE == "stranger" else 2, field(1, "/batch/k")))

nodes = rig.cluster(3)
nodes[0].enable_auth(batch="/batch/")
token = nodes[0].login("batch")
login = [] if MODE == "stranger" else [("token", token)]
options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
channels = [
    grpc.insecure_channel(nodes[0].url.removeprefix("http://"), options) for _ in range(CONNECTIONS)
]
senders = [
    channels[number % CONNECTIONS].unary_unary("/etcdserverpb.KV/Txn") for number in range(REQUESTS)
]


def peaks():
    return [memory_mib(it.process) for it in nodes]


before = peaks()
calls = [send.future(request, 40, login) for send in senders]
# The wait ends early, so as to leave the machine its memory.
rig.until(lambda: all(it.done() for it in calls) or max(peaks()) > STOP_AT_MIB, 45)
print(dict(collections.Counter((it.code().name, it.details()) for it in calls if it.done())))
after = peaks()
rig.verdict(
    any(not peak or peak - first > ALLOWED_MIB for first, peak in zip(before, after)),
    f"{REQUESTS} transactions of {len(request)} bytes, sent to the first node, took the nodes from {before} to {after} MiB",
)

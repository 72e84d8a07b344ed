"""1,000 clients on slow links start over 50 s, while a key with a value of 1.2 MB is rewritten.

Each client watches the key (argument `watch`) or reads it (`list`). The node has 1 GiB and holds only
that key. It should stay within its memory, as by making clients wait or by ending their calls.
Control: the same clients have all started before the first put.
"""

import sys
import time

from loadrig import Crowd, confine, mebibytes, metrics
from rig import CONTROL, Node, until, verdict

MEMORY, SECONDS = 1024, 60
node = Node(1, flags=[f"--history-budget-bytes={2 << 30}"])
confine(node, memory=MEMORY << 20).start().ready()
assert Crowd("fill", [node], keys=1, size=1_200_000).wait()["ok"] == 1
Crowd(
    sys.argv[1], [node], clients=1000, speed=12_000, ramp=5 if CONTROL else 50, seconds=2 * SECONDS
)
if CONTROL:
    time.sleep(15)
puts = Crowd("put", [node], keys=1, size=1_200_000, pause="40ms", seconds=SECONDS)
until(lambda: puts.done() or not 0 < mebibytes(node) <= MEMORY, SECONDS + 10)
if node.process.poll() is not None:
    verdict(True, f"the node ended: {node.log()[-200:]!r}")
peak = mebibytes(node)
assert peak > MEMORY or puts.counts()["ok"] > 1000, puts.counts()
counted = sum(it for name, it in metrics(node).items() if "client_memory_bytes" in name) // 2**20
verdict(
    peak > MEMORY, f"a node of {MEMORY} MiB took {peak}, and holds {counted:.0f} for its clients"
)

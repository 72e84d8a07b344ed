"""A quiet Go watch that asked for no progress notices should get no empty response, as on etcd.

Control: the user agent is not Go's.
"""

import time

from rig import CONTROL, background, cluster, verdict

[node] = cluster(1, "--auto-compaction-mode=periodic", "--auto-compaction-retention=6s")


def write():
    while node.commits():
        time.sleep(0.1)


background(write)
responses = node.watch("quiet", 15, {"User-Agent": "other" if CONTROL else "grpc-go/1.70.0"})
assert next(responses)["created"]
notice = next(responses, None)
verdict(notice is not None, f"the watch got {'a response without events' if notice else 'nothing'}")

"""One file is restored twice with the same --min-revision, which the clock's count passes in between.

In the control the floor is an hour ahead of the count, and is not passed.
"""

import time

from rig import CONTROL, cluster, until, verdict


def restored_token():
    node.refound("restore", "file", "--hold-grants=1s", f"--min-revision={floor}")
    key = node.lock(until(lambda: node.call("lease/grant", {"TTL": 5}))["ID"], 20)["key"]
    return int(node.must("kv/range", {"key": key})["kvs"][0]["create_revision"])


[node] = cluster(1)
node.put("key")
node.tool("backup", "file")
passed_at = time.time() + 8
floor = int((passed_at + 3600 * CONTROL - 1704067200) * 100_000)
first = restored_token()
time.sleep(max(1, passed_at + 1 - time.time()))
second = restored_token()
verdict(second <= first, f"the lock's token {first} was followed by {second} ({second - first:+})")

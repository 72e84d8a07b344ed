"""One transaction deletes 2,000,000 keys, in two ranges. Others' puts should not wait for it.

Control: it deletes only one.
"""

import time

from rig import CONTROL, b64, background, cluster, prefix, verdict

[node] = cluster(1, "--max-txn-ops=10000")
for batch in range(200):
    puts = [{"request_put": {"key": b64(f"k/{batch}/{number}")}} for number in range(10000)]
    node.must("kv/txn", {"success": puts}, timeout=60)
ranges = [{"key": b64("k/0/0")}] if CONTROL else [prefix("k/1"), prefix("k/")]
steps = [{"request_delete_range": it} for it in ranges]
deletion = background(lambda: node.must("kv/txn", {"success": steps}, timeout=60))
longest = 0
while deletion.is_alive():
    began = time.monotonic()
    node.must("kv/put", {"key": b64("bystander")}, timeout=60)
    longest = max(longest, time.monotonic() - began)
verdict(longest > 0.05, f"a bystander's put took {longest:.2f} s")

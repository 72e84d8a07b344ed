"""The store fills one voter's disk of three. Instances with 40 MB of keys should still start on the others.

Control: that disk has room.
"""

import os

import rig

leader, _, small = nodes = rig.planned(3)
small.data.mkdir()
rig.run("mount", "-t", "tmpfs", "-o", f"size={2000 if rig.CONTROL else 200}m", "tmpfs", small.data)
rig.found(nodes)
leader.lead()
value = rig.b64(os.urandom(1 << 20))
for number in range(220):
    request = {"key": rig.b64(f"key/{number}"), "value": value}
    if not rig.until(lambda request=request: leader.call("kv/put", request), 10):
        break


def starts(instance):
    lease = leader.call("lease/grant", {"TTL": 600})
    if not lease:
        return False
    key = {"value": rig.b64("x" * 4000), "lease": lease["ID"]}
    puts = [{"request_put": {"key": rig.b64(f"s/{instance}/{it}"), **key}} for it in range(50)]
    return leader.call("kv/txn", {"success": puts})


started = 0
while started < 200 and rig.until(lambda number=started: starts(number), 10):
    started += 1
assert started == 200 or "space exceeded" in leader.error, leader.error
rig.verdict(started < 200, f"after {number} MiB of data, {started} of 200 instances started")

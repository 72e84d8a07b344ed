"""The store fills one voter's disk. An instance should still be able to put its key on the others.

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
lease = rig.until(lambda: leader.call("lease/grant", {"TTL": 600}), 20)
listing = lease and {"key": rig.b64("/services/api/a"), "lease": lease["ID"]}
is_listed = listing and rig.until(lambda: leader.call("kv/put", listing), 20)
assert is_listed or "space exceeded" in leader.error, leader.error
rig.verdict(not is_listed, f"after {number} MiB, an instance's start gave the error {leader.error}")

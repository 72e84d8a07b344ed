"""B hangs up a Campaign call on a node that is briefly cut off, and then uses etcd's `Election`.

That takes over the key, so the late withdrawal should spare it. Control: the node is not cut off.
"""

import time

from rig import CONTROL, b64, cluster, cut, cuts, prefix, until, verdict

n1, n2, n3 = cluster(3, proxied=True)
n1.lead()
a, b, c = ({"name": b64("job"), "lease": n1.grant(600), "value": b64("up")} for _ in range(3))
leader = n1.must("election/campaign", a)
waiter = n2.send("election/campaign", b)
assert until(lambda: n2.must("kv/range", prefix("job/"))["count"] == "2")
if not CONTROL:
    cut([n2], [n1, n3])
waiter.close()
time.sleep(0.5)
name = f"job/{int(b['lease']):x}"
key = {"key": b64(name)}
n1.must(
    "kv/txn",
    {
        "compare": [{**key, "target": "CREATE", "create_revision": 0}],
        "success": [{"request_put": {**key, "lease": b["lease"], "value": b["value"]}}],
        "failure": [{"request_range": key}],
    },
)
n1.must("election/resign", {"leader": leader["leader"]})
assert n1.has(name)
cuts.clear()
won = n1.call("election/campaign", c)
verdict(won, "C won while B leads" if won else "C waits behind B")

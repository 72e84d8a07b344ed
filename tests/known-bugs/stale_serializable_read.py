"""A follower is cut off, the others acknowledge a write, and the follower is asked for it.

It should show the write, or not answer. Control: the read is linearizable.
"""

from rig import CONTROL, b64, cluster, cut, verdict

n1, n2, n3 = cluster(3, proxied=True)
n1.lead()
assert not n3.has("key")
cut([n3], [n1, n2])
n1.put("key")
reply = n3.call("kv/range", {"key": b64("key"), "serializable": not CONTROL}, timeout=5)
is_stale = reply is not None and not reply.get("kvs")
verdict(is_stale, f"{'a' if is_stale else 'no'} read denied an acknowledged write")

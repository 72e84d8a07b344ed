"""Of five voters, n2 has an entry of the dead leader n1, and reaches only n3, which has restarted.

n3, n4 and n5 are a connected majority, and should commit. Control: n2 reaches nobody.
"""

from rig import CONTROL, b64, cluster, cut, verdict

n1, n2, n3, n4, n5 = cluster(5, proxied=True)
n1.lead()
n3.stop()
assert n1.commits()
cut([n1, n2], [n4, n5])
assert not n1.call("kv/put", {"key": b64("key")}, timeout=2)
n1.stop()
if CONTROL:
    cut([n2], [n3])
n3.start()
commits = n4.commits(30)
verdict(not commits, f"n3, n4 and n5 commit{'' if commits else ' nothing for 30 s'}")

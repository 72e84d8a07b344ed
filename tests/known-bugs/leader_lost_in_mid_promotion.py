"""The leader of two voters commits the promotion of a third, and is lost before they hear of that.

They are two of three voters, and should commit. Control: it is lost once it has acknowledged.
"""

from rig import CONTROL, Node, Proxy, b64, background, cluster, cut, late, until, verdict

n1, n2 = cluster(2, "--election-timeout=3000", proxied=True)
n1.lead()
n3 = Node(3, flags=n1.flags)
n3.members = [n1, n2, n3]
Proxy(n3)
added = until(lambda: n1.call("cluster/member/add", {"peerURLs": [n3.peer_url], "isLearner": True}))
n3.flags.append("--initial-cluster-state=existing")
n3.start()
assert until(lambda: n3.call("kv/range", {"key": b64("key"), "serializable": True})), n3.error
late[n1.host] = 0.3


def promote():
    return until(lambda: n1.call("cluster/member/promote", {"ID": added["member"]["ID"]}))


def has_learner(node):
    return any(it.get("isLearner") for it in node.must("cluster/member/list", {})["members"])


if CONTROL:
    assert promote(), n1.error
else:
    background(promote)
assert until(lambda: not has_learner(n1))
cut([n1], [n2, n3])
n1.stop()
commits = n2.commits(30)
verdict(not commits, f"the other two commit{'' if commits else ' nothing for 30 s'}")

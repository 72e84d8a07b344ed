"""A replica starts with a removed member's peer certificate, and should get no data.

A learner at that member's host has been added meanwhile, and has not started. Control: the learner
is at another host.
"""

from certificates import authority, issue
from rig import CONTROL, Node, boot, planned, until, verdict


def secure(node, certificate):
    node.peer_url = node.listens_at = node.peer_url.replace("http:", "https:")
    node.flags += [
        f"--peer-cert-file={certificate}.pem",
        f"--peer-key-file={certificate}.key",
        "--peer-trusted-ca-file=ca.pem",
    ]


authority("ca")
nodes = n1, _, n3 = planned(3)
for node in nodes:
    issue(node.name, node.host)
    secure(node, node.name)
boot(nodes)
assert until(lambda: n1.tool("member", "remove", n3.name, check=False).returncode == 0)
n3.stop()
assert n1.commits()
learner = {"peerURLs": [f"https://{Node(5 if CONTROL else 3).host}:12382"], "isLearner": True}
assert until(lambda: n1.call("cluster/member/add", learner))
n1.put("secret")
replica = Node(4)
replica.source, replica.peer_url = n1, n3.peer_url
secure(replica, n3.name)
copied = replica.start().serves(15) and replica.has("secret")
verdict(
    copied, f"the replica {'copied' if copied else 'did not get'} a value written after the removal"
)

"""etcd's C++ client gives up a watch whose `created` has a revision before the watch's start.

It should get none, though a proxy has replaced its user agent. Control: the user agent is its own.
"""

from rig import CONTROL, cluster, verdict

[node] = cluster(1)
first = node.put("key")
node.put("key")
agent = {"User-Agent": "grpc-c++/1.51.1" if CONTROL else "proxy"}
created = next(node.watch("key", headers=agent, start_revision=first))
revision = int(created["header"]["revision"])
verdict(revision < first, f"a watch from revision {first} was created at {revision}")

"""One of three voters is down, and another restarts on its own folder at a new address.

The two are a connected majority, and should commit. Control: it has `--member-moved`.
"""

from rig import CONTROL, Node, cluster, verdict

n1, n2, n3 = cluster(3)
n1.put("key")
n3.stop()
n2.stop()
moved = Node(4, flags=["--member-moved"] * CONTROL)
moved.name, moved.data, moved.members = n2.name, n2.data, [n1, moved, n3]
moved.start()
commits = n1.commits(30)
assert moved.process.poll() is None, moved.log()[-600:]
verdict(not commits, f"two of three are up, and commit{'' if commits else ' nothing for 30 s'}")

"""After a power cut, three voters of five are up and connected. They should commit.

Control: four are.
"""

import rig

nodes = rig.cluster(5)
assert nodes[0].commits()
for node in nodes:
    node.reboot()
for node in nodes[: 4 if rig.CONTROL else 3]:
    node.start()
commits = nodes[0].commits(30)
rig.verdict(not commits, "they commit" if commits else "they commit nothing in 30 s")

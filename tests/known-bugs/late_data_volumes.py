"""Two of three voters write 2.5 GiB on bare mount points, beside their logs under --wal-dir.

Their data volumes are then mounted, which is played by swapping folders, and the cluster should
serve. Control: they write 10 MiB.
"""

import os

from rig import CONTROL, DIR, boot, planned, verdict

nodes = n1, n2, n3 = planned(3, "--snapshot-count=100")
for node in nodes:
    node.flags.append(f"--wal-dir={DIR / 'logs' / node.name}")
boot(nodes)
n1.put("key")
for node in n1, n2:
    node.stop().data.rename(DIR / f"volume-{node.name}")
boot([n1, n2])
n3.stop()
assert n1.commits()
value = os.urandom(1 << 20)
for _ in range(10 if CONTROL else 2560):
    n1.put("blob", value)
for node in n1, n2:
    node.stop().wipe()
    (DIR / f"volume-{node.name}").rename(node.data)
for node in nodes:
    node.start()
commits = n1.commits(40)
verdict(
    not commits,
    f"with every volume mounted, the cluster commits{'' if commits else ' nothing for 40 s'}",
)

"""A write is acknowledged, and the cluster is then made anew from a file that lacks it.

The argument says how: `restore` of a backup, `import` of etcd's snapshot, or `survivor`, which is
the folder of a voter that was cut off. Control: the write comes before the file or the cut.
"""

import sys

from rig import CONTROL, TIDEWATER, cluster, cut, etcd, run, until, verdict

way = sys.argv[1]
node, *others = [etcd()] if way == "import" else cluster(3, proxied=True)
writer = others[0] if others else node
if others:
    writer.lead()
if CONTROL:
    writer.put("key")
    assert until(lambda: node.has("key"))
if way == "survivor":
    cut([node], others)
else:
    node.tool("backup", "file")
writer.put("key")
for it in [node, *others]:
    it.stop()
if way == "survivor":
    run(TIDEWATER, "backup", "file", "--from-data-dir", node.data)
node.members = [node]
if way == "import":
    node.refound("import", "file")
else:
    node.refound("restore", "file", "--no-rehearsal")
is_lost = not node.has("key")
verdict(is_lost, f"the acknowledged write is {'lost' if is_lost else 'there'}")

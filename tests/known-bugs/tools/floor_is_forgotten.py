"""A file is restored with --min-revision, and later without it. Revisions should not fall.

Control: the second restore has the flag too.
"""

import rig

FLOOR = ["--min-revision=50000000000000"]
[node] = rig.cluster(1)
node.tool("backup", "file")
node.refound("restore", "file", *FLOOR)
before = node.put("key")
node.refound("restore", "file", *FLOOR * rig.CONTROL)
after = node.put("key")
rig.verdict(after <= before, f"revision {after} follows {before}")

"""A cluster that 0.3.0 restored is upgraded. Its revisions should fit in the 14 digits of Lua's JSON.

Control: this build restored it.
"""

import os

import rig

first = rig.TIDEWATER if rig.CONTROL else os.environ["TIDEWATER_RELEASE_BIN"]
node = rig.Node(1)
node.program = [first, "serve"]
rig.run(first, "backup", "file", "--endpoints", node.start().ready().url)
node.stop().wipe()
rig.run(first, "restore", "file", *node.identity())
node.start().ready().stop()
node.program = [rig.TIDEWATER, "serve"]
revision = node.start().ready().put("key")
rig.verdict(revision >= 10**14, f"a put has revision {revision}")

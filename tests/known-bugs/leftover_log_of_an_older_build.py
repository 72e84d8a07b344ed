"""The last release moves to --wal-dir and takes a write. This build then starts without the flag.

It should not serve the `log/` that was left behind. Control: it has the flag.
"""

import os
import shutil
import signal

from rig import CONTROL, DIR, TIDEWATER, Node, verdict

node = Node(1)
node.program = [os.environ["TIDEWATER_OLD_BIN"], "serve"]
node.start().ready().stop(signal.SIGTERM)
node.flags = [f"--wal-dir={shutil.copytree(node.data / 'log', DIR / 'wal')}"]
node.start().ready().put("later")
node.stop(signal.SIGTERM)
node.program, node.flags = [TIDEWATER, "serve"], node.flags if CONTROL else []
is_lost = node.start().serves(10) and not node.has("later")
verdict(is_lost, f"the write is {'lost' if is_lost else 'not lost'}")

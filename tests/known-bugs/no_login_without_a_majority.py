"""`get --serializable` should work on a survivor, with passwords too. Control: without them."""

import time

from rig import CONTROL, cluster, verdict

survivor, *others = cluster(3)
survivor.put("key", "value")
if not CONTROL:
    survivor.enable_auth()
for node in others:
    node.stop()
time.sleep(5)
read = survivor.tool(
    "get", "key", "--serializable", *([] if CONTROL else ["--user", "root:pw"]), check=False
)
verdict(read.stdout != "value", f"get --serializable exited with {read.returncode}")

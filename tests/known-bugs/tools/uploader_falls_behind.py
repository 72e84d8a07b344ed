"""Between two runs of the uploader, 700 MiB of log are written. That time should be restorable.

Control: 4 MiB are.
"""

import os
import time

import rig

[node] = rig.cluster(1)
node.tool("backup", "--to=archive")
time.sleep(3)
second = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(3)
for _ in range(4 if rig.CONTROL else 700):
    node.put("key", os.urandom(1 << 20))
node.tool("backup", "--to=archive")
done = rig.run(rig.TIDEWATER, "backup", "verify", "archive", f"--at={second}", check=False)
assert done.returncode == 0 or "gap" in done.stderr, done.stderr
rig.verdict(done.returncode, "the archive has a gap" if done.returncode else "it is restorable")

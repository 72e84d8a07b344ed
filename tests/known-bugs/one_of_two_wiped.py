"""One of two voters loses its disk. The other has every write, so they should go on.

With `tail` it loses only the end of its log. Control: it only restarts.
"""

import sys
import time

from rig import CONTROL, cluster, verdict

n1, n2 = cluster(2)
n1.put("first of the tail")
n1.put("last of the tail")
n2.stop()
if not CONTROL and "tail" in sys.argv:
    marker = b"first of the tail"
    [(path, held)] = [
        (path, held) for path in n2.data.glob("log/*.log") if marker in (held := path.read_bytes())
    ]
    path.write_bytes(held[: held.index(marker)].ljust(len(held), b"\0"))
    for later in list(n2.data.glob("log/*.log")):
        if later > path:
            later.unlink()
    # The leader steps down meanwhile.
    time.sleep(3)
elif not CONTROL:
    n2.wipe()
n2.start()
commits = n1.commits(30)
verdict(not commits, f"both are up, and commit{'' if commits else ' nothing for 30 s'}")

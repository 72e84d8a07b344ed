"""Without --wal-dir, a lone voter serves an old copy of log/, and then refuses the original.

Control: the log is in a --wal-dir.
"""

import shutil
import signal
import time

from rig import CONTROL, DIR, planned, verdict

[node] = planned(1)
log = DIR / "wal" if CONTROL else node.data / "log"
node.flags = [f"--wal-dir={log}"] if CONTROL else []
node.start().ready().put("early")
time.sleep(2)
shutil.copytree(log, DIR / "copy")
node.put("late")
time.sleep(2)
node.stop(signal.SIGTERM)
log.rename(DIR / "original")
(DIR / "copy").rename(log)
is_lost = node.start().serves(4) and not node.has("late")
node.stop()
shutil.rmtree(log)
(DIR / "original").rename(log)
is_back = node.start().serves(4) and node.has("late")
verdict(is_lost, f"served the past: {bool(is_lost)}; the original log then works: {bool(is_back)}")

"""With --wal-dir on a volume as large as the data folder's, the log counts as filling the data disk.

One voter of three has two volumes. Another program fills its data volume, of which the node's own files take under half.
It should keep its history. It is a race, which shows in about half of the runs.
Control: the log's volume is 1 MiB larger.
"""

import os
import shutil
import time

import rig

SIZE = 512
nodes = rig.planned(3)
first, _, odd = nodes
data, log = rig.DIR / "data", rig.DIR / "log"
for folder, size in (data, SIZE), (log, SIZE + rig.CONTROL):
    folder.mkdir()
    rig.run("mount", "-t", "tmpfs", "-o", f"size={size}m", "disk", folder)
odd.data = data / odd.name
odd.flags.append(f"--wal-dir={log}/wal")
rig.found(nodes)
first.lead()
oldest = first.put("marker")
for count in range(232):
    first.put(f"key-{count}", os.urandom(1 << 19))
    time.sleep(0.04)
time.sleep(8)


def has_history():
    return bool(odd.outcome_of_watch("marker", oldest, 3).get("events"))


used = shutil.disk_usage(data).used >> 20
assert has_history() and used < SIZE / 2
rig.run("fallocate", "-l", shutil.disk_usage(data).free - (20 << 20), data / "junk")
time.sleep(10)
is_kept = has_history()
rig.verdict(
    not is_kept,
    f"with its own files taking {used} of {SIZE} MiB, the node {'keeps' if is_kept else 'has dropped'} its oldest history",
)

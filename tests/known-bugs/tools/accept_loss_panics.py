"""A lone node has a damaged value, and the CORRUPT alarm is raised. Its folder is saved with
`backup --from-data-dir --accept-loss`. The control raises no alarm.
"""

import os
import time

import rig

[node] = rig.cluster(1, "--snapshot-count=150")
for number in range(700):
    node.put(f"k{number}", os.urandom(15000).hex())
if not rig.CONTROL:
    node.must("maintenance/alarm", {"action": "ACTIVATE", "alarm": "CORRUPT", "memberID": 1})
time.sleep(3)
node.stop()
run = max(node.data.glob("checkpoints/*.run"), key=lambda path: path.stat().st_size)
with run.open("r+b") as file:
    file.seek(run.stat().st_size // 2)
    file.write(b"damage")
done = rig.run(
    rig.TIDEWATER, "backup", "file", "--from-data-dir", node.data, "--accept-loss", check=False
)
assert "panicked" in done.stderr or "left out" in done.stderr, done
rig.verdict(done.returncode != 0, f"exit {done.returncode}: {' '.join(done.stderr.split())[:220]}")

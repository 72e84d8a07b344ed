"""A job has just started a child in a new process group when both `tidewater` processes are killed.

The child should not run beside the next holder. Control: only the holder is killed.
"""

import os
import signal
import time
from pathlib import Path

from rig import CONTROL, DIR, TIDEWATER, cluster, spawn, until, verdict

[node] = cluster(1)
steps = DIR / "steps"
steps.touch()
child = "for i in $(seq 150); do echo step >>steps || exit; sleep 0.1; done"
job = ["sh", "-c", 'sleep 0.5; setsid sh -c "$0" & wait', child]
holder = spawn(
    [TIDEWATER, "lock", "job", "--ttl=2", "--endpoints", node.url, "--", *job], "lock.log"
)
assert until(steps.read_text)
supervisor = int(Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text().split()[0])
if not CONTROL:
    os.kill(supervisor, signal.SIGSTOP)  # So that the two kills are as one.
holder.kill()
if not CONTROL:
    os.kill(supervisor, signal.SIGKILL)
assert node.lock(node.grant(60), 10)
before = steps.read_text().count("step")
time.sleep(2)
beside = steps.read_text().count("step") - before
verdict(beside, f"the first job took {beside} steps after the lock had passed on")

"""The job of `tidewater lock` should never take a step once the lock has passed on.

With `pause`, all of the holder's processes stand still for longer than its TTL. With `revoke`, its
lease is revoked, and the job takes a moment to stop. Control: the holder gets SIGTERM instead.
"""

import atexit
import contextlib
import os
import signal
import sys
import time
from pathlib import Path

from rig import CONTROL, DIR, TIDEWATER, cluster, prefix, spawn, until, verdict

JOB = """
import signal, time
left = [3000]
signal.signal(signal.SIGTERM, lambda *_: left.append(min(left[-1], 50)))
while left[-1]:
    left[-1] -= 1
    with open("steps", "a") as steps:
        steps.write(".")
    time.sleep(0.01)
"""


def family(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [pid, *(it for one in lists for kid in one.read_text().split() for it in family(kid))]


def send(pids, how):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), how)


[node] = cluster(1)
steps = DIR / "steps"
lock = [TIDEWATER, "lock", "job", "--ttl=5", "--endpoints", node.url]
holder = spawn([*lock, "--", sys.executable, "-c", JOB], "lock.log")
assert until(steps.exists)
paused = []
if CONTROL:
    holder.terminate()
elif sys.argv[1] == "pause":
    paused = family(holder.pid)
    atexit.register(send, paused, signal.SIGCONT)
    send(paused, signal.SIGSTOP)
else:
    node.must("lease/revoke", {"ID": node.must("kv/range", prefix("job/"))["kvs"][0]["lease"]})
assert node.lock(node.grant(60), 30)
before = len(steps.read_text())
# After a pause of its machine, the job may be the first to run.
while paused:
    send([paused.pop()], signal.SIGCONT)
    time.sleep(0.2)
time.sleep(2)
beside = len(steps.read_text()) - before
verdict(beside, f"the first job took {beside} steps after the lock had passed on")

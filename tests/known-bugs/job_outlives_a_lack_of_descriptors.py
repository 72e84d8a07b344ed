"""Under `ulimit -n 256`, `lock` is killed while its job has 140 process groups.

The job should not run beside the next holder. Control: the limit is 1024.
"""

import time

from rig import CONTROL, DIR, TIDEWATER, cluster, spawn, until, verdict

JOB = "set -m; for i in $(seq 140); do sleep 12 & done; for i in $(seq 120); do echo >>$0 || exit; sleep 0.1; done"
LOCK = ["prlimit", f"--nofile={1024 if CONTROL else 256}", TIDEWATER, "lock", "job", "--ttl=2"]
[node] = cluster(1)
for delay in 1.2, 2.3, 3.9, 0.6:
    steps = DIR / f"steps-{delay}"
    holder = spawn([*LOCK, "--endpoints", node.url, "--", "bash", "-c", JOB, steps], "lock.log")
    assert until(steps.exists)
    time.sleep(delay)
    holder.kill()
    held = node.lock(node.grant(60), 10)
    before = steps.stat().st_size
    time.sleep(1)
    if steps.stat().st_size > before:
        verdict(True, "the job ran on after the lock had passed on")
    node.must("lock/unlock", {"key": held["key"]})
verdict(False, "each job had ended before the lock passed on")

"""Runs TestStormIsServedAFewAtATime up to three times, on one core beside seven busy programs.

It should pass each time. Needs Go. Control: no busy programs.
"""

import os
from pathlib import Path

import rig

faults, test = Path(__file__).resolve().parents[2] / "go/faults", rig.DIR / "faults.test"
rig.run("go", "test", "-C", faults, "-c", "-o", test)
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
for _ in range(0 if rig.CONTROL else 7):
    rig.spawn(["sh", "-c", "while :; do :; done"], "busy.log")
only = ["-test.run=^TestStormIsServedAFewAtATime$", "-test.count=3", "-test.failfast"]
done = rig.run("env", f"TIDEWATER_BIN={rig.TIDEWATER}", test, *only, check=False)
# Only the running client's reads have a deadline.
signs = "a running client waited behind new ones", "context deadline exceeded"
has_waited = any(sign in done.stdout for sign in signs)
assert done.returncode == 0 or has_waited, done.stdout
rig.verdict(has_waited, "a running client waited" if has_waited else "it passed three times")

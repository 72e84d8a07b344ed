"""`register -- COMMAND` has a check that always passes, under BusyBox's `timeout`, as on Alpine.

Its account may have 100 processes, and it checks every 100 ms so as to get there soon. The healthy
service must stay listed.
"""

import random
import shutil
import time

import rig
from agents import listed, start

nodes = rig.cluster(1)
rig.DIR.chmod(0o755)
busybox = shutil.copy(shutil.which("busybox"), rig.DIR)
rig.TIDEWATER = shutil.copy(rig.TIDEWATER, rig.DIR)
user = random.randrange(200_000, 900_000)
limited = [
    "prlimit",
    "--nproc=100",
    "setpriv",
    f"--reuid={user}",
    f"--regid={user}",
    "--clear-groups",
]
check = f"{busybox} true" if rig.CONTROL else f"{busybox} timeout 1 true"
start(
    nodes,
    "register",
    "api",
    "127.0.0.7:80",
    "--check-command",
    check,
    "--check-interval",
    "100ms",
    "--",
    "sleep",
    "100",
    before=limited,
)
assert rig.until(lambda: listed(nodes[0], "api"))
rig.until(lambda: not listed(nodes[0], "api"), 25)
time.sleep(5)
is_up = rig.until(lambda: listed(nodes[0], "api"), 5)
zombies = rig.run("ps", "-o", "stat=", "-u", user).stdout.count("Z")
fields = nodes[0].tool("discover", "api", "--all").stdout.strip().split("\t")
rig.verdict(not is_up, f"{zombies} zombies; the healthy instance is {fields[0]} ({fields[-1]})")

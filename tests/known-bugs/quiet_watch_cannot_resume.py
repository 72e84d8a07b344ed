"""A quiet watch on a replica should get progress notices, so that it can always resume.

With `flags` the replica lacks the voter's retention. With `count` the retention is under a second
of writes. Control: neither.
"""

import sys
import time

from rig import CONTROL, Node, b64, background, cluster, verdict

case = None if CONTROL else sys.argv[1]
mode, amount = ("revision", 20) if case == "count" else ("periodic", "10s")
retention = [f"--auto-compaction-mode={mode}", f"--auto-compaction-retention={amount}"]
[voter] = cluster(1, *retention)
replica = Node(2, flags=[] if case == "flags" else retention)
replica.source = voter
time.sleep(0.4)  # Puts the two nodes' timers out of step.
replica.start().ready()
places = [voter.put("busy")]


def write():
    while voter.commits():
        time.sleep(0.005)


def follow():
    for response in replica.watch("quiet", 60, progress_notify=True):
        if "header" in response and not response.get("created") and not response.get("canceled"):
            places.append(int(response["header"]["revision"]))


background(follow)
background(write)
lost = 0
for _ in range(200):
    time.sleep(0.1)
    place = places[-1]
    request = {"key": b64("quiet"), "revision": place + 1}
    lost += (
        "compacted" in voter.send("kv/range", request).getresponse().read().decode()
        and place == places[-1]
    )
verdict(lost, f"the watch could not have resumed at {lost} of 200 moments")

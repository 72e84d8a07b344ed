"""Holders of locks know three voters but reach only one, whose links to its peers turn slow.

It answers each renewal within a second, so all should keep their locks. Control: they know only it.
"""

import os
import time

from rig import CONTROL, TIDEWATER, Node, boot, late, planned, prefix, spawn, until, verdict

HOLDERS = 100
leader, _, slow = nodes = planned(3, proxied=True)
# One core gives it one shard.
slow.program = ["taskset", "-c", str(max(os.sched_getaffinity(0))), *slow.program]
boot(nodes)
leader.lead()
known = [slow] if CONTROL else [slow, Node(4), Node(5)]
lock = [TIDEWATER, "lock", "--endpoints", ",".join(it.url for it in known)]
holders = [
    spawn([*lock, f"job/{it}", "--", "sleep", "120"], "holders.log") for it in range(HOLDERS)
]
assert until(lambda: leader.must("kv/range", prefix("job/")).get("count") == str(HOLDERS))
time.sleep(2)
late[slow.host] = 0.22
time.sleep(40)
lost = sum(it.poll() is not None for it in holders)
verdict(lost, f"{lost} of {HOLDERS} holders lost their locks")

"""Leases with 256,000 keys run out together, on voters that share a core with 60 busy loops.

Live holders that know every voter should keep their locks. Control: those leases do not run out.
"""

import time

from crowd import add_busy_loops, confine
from rig import CONTROL, TIDEWATER, b64, boot, planned, prefix, spawn, until, verdict

HOLDERS, FILLED_IN = 20, 30
node, *_ = nodes = boot(confine(planned(3, "--max-txn-ops=1000")))
lock = [TIDEWATER, "lock", "--ttl=8", "--endpoints", ",".join(it.url for it in nodes)]
expiry = time.monotonic() + FILLED_IN
for _ in range(256):
    lease = node.grant(600 if CONTROL else round(expiry - time.monotonic()))
    puts = [{"request_put": {"key": b64(f"{it}/{lease}"), "lease": lease}} for it in range(1000)]
    node.must("kv/txn", {"success": puts})
holders = [
    spawn([*lock, f"job/{it}", "--", "sleep", "120"], "holders.log") for it in range(HOLDERS)
]
assert until(lambda: node.must("kv/range", prefix("job/")).get("count") == str(HOLDERS))
assert time.monotonic() < expiry - 5, "the leases took too long to fill"
time.sleep(expiry - 5 - time.monotonic())
add_busy_loops(60)
time.sleep(40)
lost = sum(it.poll() is not None for it in holders)
verdict(lost, f"{lost} of {HOLDERS} holders lost their locks")

"""An instance is paused for longer than its TTL, and a newer one starts with the same id and value,
as the same configuration gives. When the old one wakes, it takes the newer one's key.

In the control the two have different values.
"""

import signal
import time

import common
import rig

SERVICE = """
import sys, time, tidewater

with tidewater.Client(sys.argv[1]) as client:
    session, last = client.join(ttl=4, keys={"/services/pay/a": sys.argv[2]}), None
    for _ in range(6000):
        if last != (last := session.registration()):
            print(last.name)
        time.sleep(0.02)
"""
nodes = rig.cluster(3)
lease = lambda: common.keys(nodes[0], "/services/").get("/services/pay/a", {}).get("lease")
old = common.Program(SERVICE, common.endpoints(nodes), "pay-0.pay:80").must_say("LISTED")
old.process.send_signal(signal.SIGSTOP)
assert rig.until(lambda: not lease())
value = "pay-0.pay:81" if rig.CONTROL else "pay-0.pay:80"
new = common.Program(SERVICE, common.endpoints(nodes), value).must_say("LISTED")
newer = lease()
old.process.send_signal(signal.SIGCONT)
time.sleep(8)
rig.verdict(
    lease() != newer, f"the older instance is {old.lines()[-1]}, and the newer is {new.lines()[-1]}"
)

"""Vanished instances are given out for nearly twice --hold, if the last one vanishes late in the hold.

In the control the last one stays.
"""

import time

import kit
import rig

HOLD = 20
nodes = rig.cluster(1)
resolver = kit.Resolver(nodes, f"--hold={HOLD}s").fresh()
*most, last = [kit.register(nodes, "api", f"10.0.0.{host}:80", "--ttl=3") for host in range(1, 5)]
for process in most:
    process.kill()
assert rig.until(lambda: len(kit.listed(nodes, "api")) == 1)
began = time.monotonic()
time.sleep(HOLD - 6)
assert "10.0.0.1:80" in resolver.addresses("api")
if not rig.CONTROL:
    last.kill()
rig.until(lambda: "10.0.0.1:80" not in resolver.addresses("api"), 3 * HOLD)
took = time.monotonic() - began
rig.verdict(
    took > HOLD + 8, f"with --hold {HOLD}s, a vanished instance was given out for {took:.0f} s"
)

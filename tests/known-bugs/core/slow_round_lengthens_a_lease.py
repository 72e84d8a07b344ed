"""A lease of 8 s is renewed as one sync takes 1.2 s on every voter. A voter then keeps pausing.

Abandoned, it outlasts the 13.3 s of a lease with the usual slack. Control: the sync is quick.
"""

import signal
import time

import rig
import slow_disk

slow_disk.mount()
leader, follower, _ = rig.cluster(3, "--freeze-guard=false")
leader.lead()
lease = leader.grant(8)
leader.put("key", lease=lease)
slow_disk.delay(syncs=0 if rig.CONTROL else 1_200_000)
renewal = leader.send("lease/keepalive", {"ID": lease})
time.sleep(0 if rig.CONTROL else 0.5)
slow_disk.delay()
assert b'"TTL":"8"' in renewal.getresponse().read()
answered = time.monotonic()
while leader.has("key"):
    follower.process.send_signal(signal.SIGSTOP)
    rig.until(lambda: not leader.has("key"), 0.8)
    follower.process.send_signal(signal.SIGCONT)
    follower.call("kv/range", {"key": rig.b64("key")})
lasted = time.monotonic() - answered
rig.verdict(lasted > 14, f"the lease lasted {lasted:.1f} s")

"""A hold that began before the resolver lost the store ends as soon as the store is back.

The instance is alive, and cut off for a little longer. In the control the cut is shorter than --hold.
"""

import signal
import time

import kit
import rig

HOLD = 20
nodes = rig.cluster(1)
instance = kit.register(nodes, "api", "10.0.0.1:80", "--ttl=3")
resolver = kit.Resolver(nodes, f"--hold={HOLD}s")
assert rig.until(resolver.instances)
instance.send_signal(signal.SIGSTOP)
assert rig.until(lambda: resolver.list_of("api")["held_for_seconds"])
resolver.process.send_signal(signal.SIGSTOP)
time.sleep(5 if rig.CONTROL else HOLD + 2)
resolver.process.send_signal(signal.SIGCONT)
is_emptied = rig.until(lambda: not resolver.instances(), 8)
instance.send_signal(signal.SIGCONT)
assert rig.until(lambda: kit.listed(nodes, "api"))
rig.verdict(bool(is_emptied), f"the list was empty before its instance returned: {is_emptied}")

"""A `register` sleeps through a restore, and then takes its id from a newer one with its address.

In the control the store is only restarted.
"""

import signal

import kit
import rig

[node] = nodes = rig.cluster(1)
older = kit.register(nodes, "api", "10.0.0.1:80", "--id=a", "--ttl=3")
node.tool("backup", "backup")
older.send_signal(signal.SIGSTOP)
if rig.CONTROL:
    node.stop().start().ready()
else:
    node.refound("restore", "backup", "--hold-grants=1s")
newer = kit.register(nodes, "api", "10.0.0.1:80", "--id=a", "--ttl=60")
older.send_signal(signal.SIGCONT)
assert rig.until(lambda: "replaced" in older.log() + newer.log())
rig.until(lambda: "replaced" in newer.log(), 10)
rig.verdict("replaced" in newer.log(), f"the newer process says {newer.log().split()[-2]!r}")

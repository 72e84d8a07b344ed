"""A replaced `register` loses its session, and then takes the id back from the newer one, which is alive.

In the control the two have different addresses.
"""

import signal
import time

import kit
import rig

nodes = rig.cluster(1)
older = kit.register(nodes, "api", "10.0.0.1:80", "--id=a", "--tag=old", "--ttl=3")
newer = kit.register(
    nodes, "api", "10.0.0.1:81" if rig.CONTROL else "10.0.0.1:80", "--id=a", "--tag=new"
)
assert rig.until(lambda: "replaced" in older.log())
older.send_signal(signal.SIGSTOP)
time.sleep(8)
older.send_signal(signal.SIGCONT)
time.sleep(15)

tags = kit.tool(nodes, "discover", "api", "--all").stdout.split("\t")[5]
rig.verdict(
    tags != "new",
    f"the record has the tag {tags!r}; the newer process says {newer.log().split()[-2]!r}",
)

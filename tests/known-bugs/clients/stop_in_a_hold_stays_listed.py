"""After a takeover, `register -- COMMAND` is stopped cleanly. It ends its service, and the address stays listed.

`control` starts the lost voters again, in place of the takeover.
"""

from kit import *

voters = rig.cluster(3, OPEN)
nodes = replicas([4, 5], voters)
service = command(
    "register",
    nodes,
    "register",
    "api",
    "10.0.0.7:80",
    "--id=a",
    "--",
    "sh",
    "-c",
    "trap 'exit 0' TERM; sleep 999 & wait",
)
is_listed = lambda: nodes[0].has("/services/api/a")
assert rig.until(is_listed)
[it.stop() for it in voters]
rig.boot(voters) if rig.CONTROL else takeover(nodes)
assert nodes[0].commits()
time.sleep(5)
service.process.terminate()
code, stopped = service.process.wait(), ms()
rig.until(lambda: not is_listed(), 90)
rig.verdict(
    ms() - stopped > 12000,
    f"register exited with {code}, and its address was listed for {(ms() - stopped) // 1000} s more; it printed {service.text().split()}",
)

"""Four instances start, and four more 4 s later. 5 s after that, the first four are killed.

`fleet` should expect eight. Control: they are killed after 20 s.
"""

import time

import kit
import rig

nodes = rig.cluster(1)
first = [kit.register(nodes, "api", f"10.0.0.{host}:80") for host in range(1, 5)]
time.sleep(4)
for host in range(5, 9):
    kit.register(nodes, "api", f"10.0.0.{host}:80")
time.sleep(20 if rig.CONTROL else 5)
for instance in first:
    instance.kill()
assert rig.until(lambda: len(kit.listed(nodes, "api")) == 4)
code, report = kit.fleet(nodes)
rig.verdict(report["instances"]["expected"] != 8, f"exit code {code}, {report['instances']}")

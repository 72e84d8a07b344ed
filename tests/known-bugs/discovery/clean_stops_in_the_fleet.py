"""`fleet` cannot tell why instances stopped.

retired: all four are stopped on purpose, and it should exit with 0.
shrunk:  three are, and it should exit with 0.
site:    two are stopped by accident, as by a UPS, and it should exit with 3.
Control: one is stopped on purpose.
"""

import sys
import time

import kit
import rig

nodes = rig.cluster(1)
instances = [kit.register(nodes, "api", f"10.0.0.{host}:80") for host in range(1, 5)]
time.sleep(20)  # A newcomer replaces any instance that leaves within a TTL plus 6 s.
case = "control" if rig.CONTROL else sys.argv[1]
count = {"retired": 4, "shrunk": 3, "site": 2, "control": 1}[case]
for instance in instances[:count]:
    instance.terminate()
for instance in instances[:count]:
    instance.wait(60)
code, report = kit.fleet(nodes)
rig.verdict(code != (3 if case == "site" else 0), f"exit code {code}, {report['instances']}")

"""`fleet` cannot tell why instances stopped.

retired: all four are stopped on purpose, and it should exit with 0.
shrunk:  three are, and it should exit with 0.
crashed: the commands of two crash, and it should exit with 3.
Control: one is stopped on purpose.
"""

import sys
import time

import kit
import rig

nodes = rig.cluster(1)
job = "while [ ! -e crash-$0 ]; do sleep 0.2; done; exit 1"
instances = [
    kit.register(nodes, "api", f"10.0.0.{host}:80", "--", "sh", "-c", job, host)
    for host in range(1, 5)
]
time.sleep(20)  # A newcomer replaces any instance that leaves within a TTL plus 6 s.
case = "control" if rig.CONTROL else sys.argv[1]
count = {"retired": 4, "shrunk": 3, "crashed": 2, "control": 1}[case]
for host, instance in enumerate(instances[:count], 1):
    if case == "crashed":
        (rig.DIR / f"crash-{host}").touch()
    else:
        instance.terminate()
for instance in instances[:count]:
    instance.wait(60)
code, report = kit.fleet(nodes)
rig.verdict(code != (3 if case == "crashed" else 0), f"exit code {code}, {report['instances']}")

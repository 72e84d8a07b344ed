"""Three of six instances crash, and then each of the others restarts under its id.

`fleet` should count three as lost. Control: the others do not restart.
"""

import time

import kit
import rig

nodes = rig.cluster(1)
addresses = [f"10.0.0.{host}:80" for host in range(1, 7)]
instances = [kit.register(nodes, "search", it) for it in addresses]
time.sleep(20)  # A newcomer replaces any instance that leaves within a TTL plus 6 s.
for instance in instances[:3]:
    instance.kill()
time.sleep(2)
if not rig.CONTROL:
    for instance, address in zip(instances[3:], addresses[3:]):
        kit.stop(instance)
        kit.register(nodes, "search", address)
assert rig.until(lambda: kit.listed(nodes, "search") == addresses[3:])
code, report = kit.fleet(nodes)
rig.verdict(report["instances"]["lost"] != 3, f"exit code {code}, {report['instances']}")

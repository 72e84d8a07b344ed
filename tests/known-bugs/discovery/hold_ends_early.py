"""Ten instances vanish, and one returns. The hold ends, and that one gets all the traffic.

flap:  its check fails and passes again, several times. In the control it keeps passing.
early: it returns while the other leases are still expiring, and then two more do. In the control they return later.
"""

import sys
import time

import kit
import rig

nodes = rig.cluster(1)
resolver = kit.Resolver(nodes).fresh()


def start(host):
    check = ["--check-command", "test ! -e bad", "--check-interval=200ms"]
    return kit.register(
        nodes, "api", f"10.0.0.{host}:80", "--ttl=3" if host <= 6 else "--ttl=8", *check
    )


def wait_for(count):
    assert rig.until(lambda: len(kit.listed(nodes, "api")) == count)
    time.sleep(0.2)


for process in [start(host) for host in range(1, 11)]:
    process.kill()
if sys.argv[1] == "early":
    wait_for(0 if rig.CONTROL else 4)
    start(1)
    wait_for(1)
    start(2), start(3)
    wait_for(3)
else:
    wait_for(0)
    start(1)
    assert rig.until(lambda: len(resolver.addresses("api")) == 10)
    for _ in range(0 if rig.CONTROL else 8):
        (rig.DIR / "bad").touch()
        wait_for(0)
        (rig.DIR / "bad").unlink()
        wait_for(1)

reply = resolver.get("/v1/services/api")
live = len(kit.listed(nodes, "api"))
rig.verdict(
    reply["held_for_seconds"] is None,
    f"{live} of 10 are back; the list has {len(reply['instances'])}, and held_for_seconds is {reply['held_for_seconds']}",
)

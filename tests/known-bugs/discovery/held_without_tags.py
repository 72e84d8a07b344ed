"""Resolvers lose their link to the store while a fleet's leases expire. Their holds lose sites, tags and weights.

In the control the link stays up.
"""

import time

import kit
import rig

HOSTS, SERVICES = 10, 20
nodes = rig.cluster(3)
relays = [kit.Relay(node) for node in nodes]
resolvers = [kit.Resolver(relays).fresh() for _ in range(24)]
hosts = kit.hosts(nodes, HOSTS, SERVICES)
for resolver in resolvers:
    assert rig.until(lambda it=resolver: kit.tagged(it) == HOSTS * SERVICES)
time.sleep(1)

for relay in relays * (not rig.CONTROL):
    relay.cut()
for host in hosts:
    host.kill()
assert rig.until(lambda: not nodes[0].must("kv/range", rig.prefix("/services/")).get("kvs"))
for relay in relays:
    relay.is_cut = False
nodes[0].put("/services/marker/a", "10.9.9.9:1")
for resolver in resolvers:
    assert rig.until(lambda it=resolver: it.addresses("marker"))
    resolver.fresh()
time.sleep(5)

wrong = [it for it in resolvers if kit.tagged(it) != HOSTS * SERVICES]
for resolver in wrong[:1]:
    print("unfiltered:", resolver.get("/v1/services/s0")["instances"][:2])
    print("filtered:  ", resolver.get("/v1/services/s0?site=east"))
rig.verdict(
    wrong,
    f"{len(wrong)} of {len(resolvers)} resolvers hold instances without their site, tags and weight"
    + f": filters find {sorted(map(kit.tagged, wrong))} of {HOSTS * SERVICES}" * bool(wrong),
)

"""The store and the hosts lose power, and the hosts register again under the same ids.

Every instance is up, with its tag, at every revision. Yet clients that wait on a filtered list are
sent lists that lack instances. In the control the store stays up.
"""

import time

import kit
import rig

HOSTS, SERVICES = 10, 5
nodes = rig.cluster(3)
resolvers = [kit.Resolver(nodes).fresh() for _ in range(24)]
hosts = kit.hosts(nodes, HOSTS, SERVICES)
for resolver in resolvers:
    assert rig.until(lambda it=resolver: kit.tagged(it) == HOSTS * SERVICES)
short = {}


def follow(resolver):
    reply = resolver.get("/v1/services/s0?tag=v2")
    while True:
        reply = resolver.get(f"/v1/services/s0?tag=v2&wait=3s&version={reply['version']}") or reply
        if len(reply["instances"]) < short.get(resolver, HOSTS):
            short[resolver] = len(reply["instances"])


for resolver in resolvers:
    rig.background(follow, resolver)
down = [] if rig.CONTROL else nodes
for _ in range(3):
    for process in hosts + [node.process for node in down]:
        process.kill()
    time.sleep(2)
    hosts = kit.hosts(nodes, HOSTS, SERVICES)
    time.sleep(3)
    rig.boot(down)
    assert rig.until(
        lambda hosts=hosts: all(it.log().count("registered") == SERVICES for it in hosts)
    )
    time.sleep(5)

history = kit.tool(nodes, "history", "/services/s0/", "--prefix").stdout.splitlines()
assert {line.split("\t")[2] for line in history} == {"put"}, "an instance was unlisted"
rig.verdict(
    short,
    f"the store listed all {HOSTS} throughout; {len(short)} of {len(resolvers)} resolvers sent shorter lists"
    + f", down to {sorted(short.values())}" * bool(short),
)

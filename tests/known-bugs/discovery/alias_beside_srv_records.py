"""A service of host names has both a CNAME and SRV records, which a cache then hides behind it.

A name with a CNAME should have no other records. Control: the instance has an IP address.
"""

import kit
import rig

[node] = nodes = rig.cluster(1)
node.put("/services/api/1", "10.0.0.1:80" if rig.CONTROL else "web.example:80")
kit.Resolver(nodes)


def types_for(wanted):
    question = ["@127.0.0.1", "-p", 8653, "api.service.tidewater.internal", wanted]
    answer = rig.run("dig", "-r", "+noall", "+answer", "+time=30", *question).stdout
    return {line.split()[3] for line in answer.splitlines()}


types = types_for("A") | types_for("SRV")
rig.verdict({"CNAME", "SRV"} <= types, f"the name has {sorted(types)}")

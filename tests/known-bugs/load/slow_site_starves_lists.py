"""Clients whose path loses every large packet keep new connections from their address from listing.

20 such clients each need one list of 1.2 MB, give it 5 s, and repeat it. Beside the node, ten clients
list 500 kB twice a second, and so does a JSON client that dials anew each time. All round trips are
alike, and the node sees one address for all. It needs root, `ip` and `nft`. Control: nothing is lost.
"""

import time

from machines import machine  # isort: skip
import rig
from loadrig import Crowd, confine, metrics
from rig import CONTROL, Node, boot, planned, prefix, verdict

FAR, SECONDS = 20, 30
nodes = boot([confine(machine(it)) for it in planned(3)])
far_node = Node(9)
site = machine(far_node)
if not CONTROL:
    lossy = "type filter hook input priority 0; meta length > 1000 drop;"
    rig.run(
        "ip",
        "netns",
        "exec",
        far_node.name,
        "nft",
        f"table ip slow {{ chain in {{ {lossy} }}; }}",
    )
used = nodes[:1]
rule = f"tcp dport {rig.CLIENT_PORT} snat to {rig.NET}.253;"
table = f"table ip one {{ chain in {{ type nat hook input priority 100; {rule} }}; }}"
rig.run("ip", "netns", "exec", used[0].name, "nft", table)
Crowd("fill", nodes, keys=1000, size=1200, batch=100).wait()
Crowd("fill", nodes, prefix="service/", keys=100, size=5000, batch=100).wait()

spawn = rig.spawn
rig.spawn = lambda argv, log: spawn([*site.program[:2], *argv], log)
far = Crowd("list-once", used, clients=FAR, ramp=2, timeout="5s", seconds=SECONDS + 10)
rig.spawn = spawn
time.sleep(8)
near = Crowd(
    "list", used, prefix="service/", clients=10, pause="500ms", timeout="5s", seconds=SECONDS
)
answers = []
while not near.done():
    reply = used[0].send("kv/range", prefix("service/")).getresponse()
    answers.append(reply.status)
    if reply.status != 200 and answers.count(reply.status) == 1:
        print("JSON:", reply.status, reply.getheaders(), reply.read())
        print(
            {
                k: v
                for k, v in metrics(used[0]).items()
                if any(it in k for it in ("long_replies", "network_queue", "shard_busy"))
            }
        )
    time.sleep(0.5)
counts = near.counts()
print("far:", far.counts(), "\nnear:", counts)
ok, due = counts.get("ok", 0), SECONDS * 20
verdict(
    answers.count(200) < SECONDS,
    f"near clients got {ok} of {due} lists, and a JSON client {answers.count(200)} of {len(answers)}",
)

"""A name server is down, and so is the client's node. In the control the name server works.

`register` has a name for each of three nodes, and must keep its session.
"""

import socket
import struct

import common
import rig

COMMAND = "import os, sys; os.execv(sys.argv[1], sys.argv[1:])"
ETC = {"resolv.conf": f"nameserver {rig.NET}.53\n", "nsswitch.conf": "hosts: dns\n"}
names, is_down = {}, False
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((f"{rig.NET}.53", 53))


def serve():
    while True:
        query, peer = server.recvfrom(512)
        end, label = query.index(0, 12) + 5, query[13 : 13 + query[12]].decode()
        found = names[label] if query[end - 3] == 1 and not is_down else []
        head = query[:2] + struct.pack("!5H", 0x8182 if is_down else 0x8180, 1, len(found), 0, 0)
        record = struct.pack("!3HIH", 0xC00C, 1, 1, 5, 4)
        answers = b"".join(record + socket.inet_aton(it.host) for it in found)
        server.sendto(head + query[12:end] + answers, peer)


rig.background(serve)
nodes = rig.cluster(3)
names |= {it.name: [it] for it in nodes}
first, *others = [f"{it.name}.test:{rig.CLIENT_PORT}" for it in nodes]
flags = ["--id=a", "--ttl=8s", f"--endpoints={first}", f"--remote-endpoints={','.join(others)}"]
common.Program(COMMAND, rig.TIDEWATER, "register", "pay", "10.0.0.1:80", *flags, etc=ETC)
assert rig.until(lambda: nodes[1].has("/services/pay/a"))
is_down = not rig.CONTROL
nodes[0].stop()
assert nodes[1].commits()
is_lost = rig.until(lambda: not nodes[1].has("/services/pay/a"), 25)
rig.verdict(is_lost, f"beside two healthy nodes, the session was lost: {is_lost}")

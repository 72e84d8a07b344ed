"""A name server is down, and so is the client's node. In the control the name server works.

`lost`: `register` has a name for each of three nodes, and must keep its session.
`astray`: one name had the node's address and another, which has since passed to another cluster.
A Python client must not read from that one.
`cached`: likewise for a Java client's put, but the name server works, and the JVM keeps its old
answer. In the control the JVM keeps no answers.
"""

import shutil
import socket
import struct
import sys
import time
from pathlib import Path

import common
import rig

READER = """
import sys, tidewater

client = tidewater.Client(sys.argv[1])
for _ in range(2):
    try:
        print("read", client.get("cluster"))
    except tidewater.TimedOut:
        print("read nothing")
    input()
"""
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
if "astray" in sys.argv:
    [own], other = rig.cluster(1), rig.Node(2)
    own.put("cluster", "own")
    names["all"] = [own, other]
    reader = common.Program(READER, f"all.test:{rig.CLIENT_PORT}", etc=ETC).must_say("read own")
    names["all"] = [own]
    rig.found([other])[0].put("cluster", "other")
    time.sleep(6)
    is_down = not rig.CONTROL
    own.stop()
    reader.tell()
    assert rig.until(lambda: len(reader.lines()) == 2)
    rig.verdict("read other" in reader.lines(), f"with its node down, it {reader.lines()[1]}")

if "cached" in sys.argv:
    sys.path.append(str(Path(__file__).resolve().parent.parent / "java"))
    import jvm

    java = [shutil.which(jvm.JAVA), "-XX:-UsePerfData", "-cp", jvm.classpath("Writer", "plain")]
    java += ["-Dsun.net.inetaddr.ttl=0"] * rig.CONTROL
    [own], other = rig.cluster(1), rig.Node(2)
    names["all"] = [own, other]
    writer = common.Program(
        COMMAND, *java, "cases.Writer", f"http://all.test:{rig.CLIENT_PORT}", etc=ETC
    )
    writer.tell("first")
    writer.must_say("put done")
    names["all"] = [own]
    time.sleep(6)
    rig.found([other])
    own.stop()
    time.sleep(0.5)
    writer.tell("second")
    assert rig.until(lambda: len(writer.lines("put")) == 2, 30)
    rig.verdict(other.has("second"), f"its put is in the other cluster: {other.has('second')}")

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

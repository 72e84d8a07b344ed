"""Each node's name has an IPv4 and an IPv6 address, and a firewall drops IPv6.

The client never tries IPv4. In the control the IPv6 ports refuse instead of dropping.
"""

import common
import rig

READER = """
import sys, tidewater

with tidewater.Client(sys.argv[1]) as client:
    try:
        print("got", client.get("k", timeout=60))
    except tidewater.TimedOut as error:
        print("failed:", error)
"""
COMMAND = """
import os, sys
os.execv(sys.argv[1], sys.argv[1:])
"""
nodes = rig.cluster(3)
nodes[0].put("k", "v")
hosts = ""
for number, node in enumerate(nodes, 1):
    rig.run("ip", "address", "add", f"2001:db8::{number}/128", "dev", "lo", "nodad")
    hosts += f"{node.host} {node.name}.store.test\n2001:db8::{number} {node.name}.store.test\n"
if not rig.CONTROL:
    rule = "type filter hook input priority 0; ip6 daddr 2001:db8::/64 drop;"
    rig.run("nft", f"table ip6 firewall {{ chain input {{ {rule} }}; }}")
names = ",".join(f"{node.name}.store.test:{rig.CLIENT_PORT}" for node in nodes)
etc = {"hosts": hosts, "nsswitch.conf": "hosts: files\n"}
command = common.Program(COMMAND, rig.TIDEWATER, "get", "k", f"--endpoints={names}", etc=etc)
command.ends(15)
reader = common.Program(READER, names, etc=etc)
assert reader.ends(70) and reader.lines(), reader.errors()
rig.verdict(not reader.lines("got v"), f"Python: {reader.lines()}; the command: {command.lines()}")

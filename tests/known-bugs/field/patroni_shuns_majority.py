"""A node of a minority answers with a later term than the working majority has.

Patroni remembers the highest term that it has seen, and takes every node with a lower one for stale.
A majority commits throughout and the standby can reach it. So when the primary is stopped, the
standby must take over.

handover: of three nodes, one is 70 ms away, and is cut off as the lead is being handed to it.
reboot:   of five nodes, two have lost their links to the leader alone, and one of those reboots.
Add `etcd` to play the handover against the etcd on PATH. The control has the cut alone.
"""

import shutil
import sys
import time
from pathlib import Path

import rig
from databases import Database

IS_ETCD, IS_REBOOT = "etcd" in sys.argv, "reboot" in sys.argv


def term(node):
    reply = node.call("kv/range", {"key": rig.b64("k"), "serializable": True}, timeout=1)
    return reply and int(reply["header"]["raft_term"])


def status(node):
    return node.must("maintenance/status", {})


def candidacies(node):
    return node.log().count("became candidate") if IS_ETCD else status(node)["raftTerm"]


def hand_over(to):
    ids = {status(it)["header"]["member_id"]: it for it in nodes}
    present, member = ids[status(to)["leader"]], status(to)["header"]["member_id"]
    return (
        present is to
        or present.call("maintenance/transfer-leadership", {"targetID": member}) is not None
    )


def start_on(database, node):
    """Patroni picks its node at random."""
    for _ in range(40):
        database.start()
        assert rig.until(lambda: "Selected new etcd server" in database.log.read_text())
        if f"Selected new etcd server {node.url}" in database.log.read_text():
            return database
        database.process.kill()
        database.process.wait()
        database.log.unlink()
    raise TimeoutError("Patroni never picked that node")


nodes = rig.planned(5 if IS_REBOOT else 3, proxied=True)
notes = lambda node: Path(f"/dev/shm/{rig.NET}-{node.name}")
for node in nodes:
    if IS_ETCD:
        node.program = ["etcd"]
    else:
        notes(node).mkdir()
        node.flags.append(f"--runtime-dir={notes(node)}")
leader, *_, other, odd = rig.boot(nodes)
assert rig.until(lambda: hand_over(leader))

# This key keeps the standby from founding the database while it picks its node.
leader.put("/service/ledger/initialize")
standby = start_on(Database(2, nodes), odd)
standby.process.send_signal(rig.signal.SIGSTOP)
leader.must("kv/deleterange", {"key": rig.b64("/service/ledger/initialize")})
primary = Database(1, nodes[:2], {"use_proxies": True}).start()
assert rig.until(lambda: leader.has("/service/ledger/leader")), primary.log.read_text()
standby.process.send_signal(rig.signal.SIGCONT)
assert rig.until(lambda: standby.sql("select pg_is_in_recovery()") == "t", 40), (
    standby.log.read_text()
)
if not IS_REBOOT:
    rig.late[odd.host] = 0.035
time.sleep(3)
# The fault comes early in Patroni's cycle of 10 s.
cycles = lambda: standby.log.read_text().count("no action")
seen = cycles()
assert rig.until(lambda: cycles() > seen)

if IS_REBOOT:
    rig.cut([leader], [other, odd])
    if not rig.CONTROL:
        other.stop()
        for note in notes(other).iterdir():
            shutil.rmtree(note)
        other.start()
else:
    if not rig.CONTROL:
        before = candidacies(odd)
        rig.background(hand_over, odd)
        assert any(candidacies(odd) != before or time.sleep(0.001) for _ in range(5000))
    rig.cut([odd], [leader, other])

time.sleep(15)
primary.process.terminate()
primary.process.wait(20)
assert nodes[1].commits(2)
began = time.monotonic()
is_promoted = rig.until(standby.is_primary, 70)
assert nodes[1].commits(2)
rig.verdict(
    not is_promoted,
    f"{time.monotonic() - began:.0f} s after the primary stopped, the standby is promoted: {is_promoted}; terms in "
    f"replies: {[term(it) for it in nodes]}; it refused {standby.log.read_text().count('Old known term')} replies for their term",
)

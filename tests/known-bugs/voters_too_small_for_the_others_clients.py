"""Five voters with RSA keys of 4,096 bits share a core. Two fall silent under the drill's fleet.

The other three should keep every live session. Control: their keys are cheap to shake hands with.
"""

import re
import signal
import time

import certificates
from certificates import authority, can_write, connect, issue
from crowd import confine
from rig import CONTROL, DIR, ENV, TIDEWATER, planned, spawn, until, verdict

# The stopped nodes stand for silent machines.
ENV["ETCD_FREEZE_GUARD"] = "false"

INSTANCES = 3000
authority("ca")
issue("operator")
if not CONTROL:
    certificates.NEW_KEY[:] = ["-newkey", "rsa:4096", "-nodes"]
nodes = confine(planned(5, "--trusted-ca-file=ca.pem"))
for node in nodes:
    issue(node.name, node.host)
    node.flags += [f"--cert-file={node.name}.pem", f"--key-file={node.name}.key"]
    node.url = node.url.replace("http:", "https:")
for node in nodes:
    node.start()
assert all(until(lambda it=it: can_write(it, connect(it, "operator"))) for it in nodes)
tls = ["--cacert=ca.pem", "--cert=operator.pem", "--key=operator.key"]
nodes[0].tool("member", "lead", "n1", *tls)
fleet = [f"--instances={INSTANCES}", "--data-keys=1000", "--warm-up=45", "--duration=30"]
endpoints = ["--endpoints", ",".join(it.url for it in nodes), *tls]
drill = spawn([TIDEWATER, "drill", "steady", *fleet, *endpoints], "report")
report = (DIR / "report").read_text
assert until(lambda: "steady begins" in report(), 120), report()
for node in nodes[3:]:
    node.process.send_signal(signal.SIGSTOP)
time.sleep(20)
for node in nodes[3:]:
    node.process.send_signal(signal.SIGCONT)
code = drill.wait(120)
lost = re.search(r"FAILED no live session was lost: (\d+)", report())
assert lost or code == 0, report()
verdict(lost, f"{lost[1] if lost else 0} of {INSTANCES} live sessions were lost")

"""A running client's certificate expires, and is not renewed. Each of its dials costs a whole handshake.

It should slow down to two in 3.2 s, as its budget says. Control: the certificate lasts.
"""

import time

from certificates import authority, can_write, connect, issue
from rig import CONTROL, DIR, TIDEWATER, planned, spawn, until, verdict

nodes = planned(3, "--trusted-ca-file=ca.pem")
authority("ca")
issue("operator")
for node in nodes:
    issue(node.name, node.host)
    node.url = node.url.replace("http:", "https:")
    node.flags += [f"--cert-file={node.name}.pem", f"--key-file={node.name}.key"]
    node.start()
assert all(until(lambda it=it: can_write(it, connect(it, "operator"))) for it in nodes)
issue("client", ends_in=3600 if CONTROL else 5)
urls = ",".join(node.url for node in nodes)
files = ["--cacert=ca.pem", "--cert=client.pem", "--key=client.key"]
client = spawn([TIDEWATER, "register", "app", "host:80", "--endpoints", urls, *files], "client.log")


def refusals():
    return sum(it.read_text().count("is not accepted") for it in DIR.glob("n?/audit/*"))


time.sleep(25)
before = refusals()
time.sleep(16)
assert client.poll() is None, (DIR / "client.log").read_text()[-600:]
count = refusals() - before
verdict(count > 12, f"{count} handshakes were refused in 16 s")

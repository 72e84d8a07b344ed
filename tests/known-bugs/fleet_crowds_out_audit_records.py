"""100 hosts of one user are denied again and again, and another of its hosts once a second.

Each denial of the quiet host should be recorded. Control: the flood comes from one host.
"""

import time

from rig import CONTROL, NET, b64, background, cluster, verdict

[node] = cluster(1, f"--audit-max-bytes={4 << 20}")
node.enable_auth(fleet=None)
token, end = node.login("fleet"), time.monotonic() + 25


def be_denied(key, host):
    link = node.connect(source_address=(f"{NET}.{host}", 0))
    assert not node.call("kv/range", {"key": b64(key), "serializable": True}, token, on=link)


def flood():
    while time.monotonic() < end:
        for host in range(100, 200):
            be_denied("/flood", 100 if CONTROL else host)
        time.sleep(0.3)


flooder = background(flood)
time.sleep(9)
for _ in range(15):
    be_denied("/quiet", 200)
    time.sleep(1)
flooder.join()
kept = sum(file.read_text().count('"/quiet"') for file in node.data.glob("audit/denials.jsonl*"))
verdict(kept < 15, f"{kept} of the quiet host's 15 denials were recorded")

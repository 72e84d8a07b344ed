"""Thousands of hosts of one user are each denied once, and another of its hosts now and then.

Each denial of the quiet host should be recorded. Control: the flood comes from one host.
"""

import signal

from rig import CONTROL, b64, cluster, verdict

[node] = cluster(1, f"--audit-max-bytes={4 << 20}")
node.enable_auth(fleet=None)
token = node.login("fleet")


def be_denied(key, host):
    link = node.connect(source_address=(host, 0))
    assert not node.call("kv/range", {"key": b64(key), "serializable": True}, token, on=link)


for wave in range(8):
    for host in range(1, 251):
        be_denied("/flood", "127.202.0.1" if CONTROL else f"127.202.{wave}.{host}")
    be_denied("/quiet", "127.203.0.1")
node.stop(signal.SIGTERM)
kept = sum(file.read_text().count('"/quiet"') for file in node.data.glob("audit/denials.jsonl*"))
verdict(kept < 8, f"{kept} of the quiet host's 8 denials were recorded")

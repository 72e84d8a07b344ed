"""Renames a member, lets it serve, and later moves it to a new peer URL while it is stopped.

The control leaves its name alone.
"""

import signal

import rig

n1, n2, n3 = rig.cluster(3)
n3.stop(signal.SIGTERM)
if not rig.CONTROL:
    n3.name = "renamed"
n3.start().ready()
assert rig.until(lambda: f"\t{n3.name}\t" in n1.tool("member", "list").stdout)

n3.stop(signal.SIGTERM)
assert n1.commits()
n3.peer_url = n3.listens_at = f"http://{n3.host}:12390"
n1.tool("member", "update", n3.name, "--peer-urls", n3.peer_url)
if n3.start().serves(10):
    rig.verdict(False, "the member serves at its new address")
rig.verdict(
    True, "it refuses its own folder: " + n3.log().splitlines()[-1].replace(str(rig.DIR), "")
)

"""B waits in etcd's Go `Campaign` behind A. Its lease ends, C lines up, and A resigns.

Only one of B and C should be told that it won. Control: B's lease does not end.
"""

import json
import subprocess
from pathlib import Path

from rig import CONTROL, DIR, b64, cluster, prefix, spawn, until, verdict

here, candidate = Path(__file__).resolve().parent, DIR / "candidate"
build = ["go", "build", "-o", candidate, here / "lapsed_candidate.go"]
subprocess.run(build, cwd=here.parent / "go", check=True)
[node] = cluster(1)


def line():
    return node.must("kv/range", {**prefix("job/"), "sort_target": "CREATE"})["kvs"]


a, c = ({"name": b64("job"), "lease": node.grant(600)} for _ in range(2))
leader = node.must("election/campaign", a)["leader"]
b = spawn([candidate, node.url], "b.log")
assert until(lambda: len(line()) == 2)
if not CONTROL:
    node.must("lease/revoke", {"ID": line()[1]["lease"]})
waiter = node.send("election/campaign", c, timeout=5)
assert until(lambda: line()[-1]["lease"] == c["lease"])
node.must("election/resign", {"leader": leader})
winners = ["B"] * (b.wait(30) == 0)
try:
    winners += ["C"] * ("leader" in json.loads(waiter.getresponse().read()))
except TimeoutError:
    assert winners, (DIR / "b.log").read_text()
verdict(len(winners) > 1, f"{' and '.join(winners)} won")

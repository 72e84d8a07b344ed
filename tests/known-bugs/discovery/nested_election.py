"""An election's only candidate waits behind the leader of an election below it.

`fleet` says that it is led, and `render` names the other election's leader as its leader.
In the control the names are not nested.
"""

import time

import kit
import rig

nodes = rig.cluster(1)
JOB = ["--", "sh", "-c", "echo working; sleep 100"]
other = "/elections/ledger-eu" if rig.CONTROL else "/elections/ledger/eu"
first = kit.daemon(nodes, "elect", other, "10.0.0.1:80", *JOB)
assert rig.until(lambda: "working" in first.log())
candidate = kit.daemon(nodes, "elect", "/elections/ledger", "10.0.0.2:80", *JOB)
time.sleep(5)

leader = "10.0.0.2:80" if "working" in candidate.log() else "none"
(rig.DIR / "t").write_text(
    '{% set it = leader("/elections/ledger") %}{{ it.value if it else "none" }}'
)
rendered = kit.tool(nodes, "render", "t").stdout
code, report = kit.fleet(nodes)
waits_unseen = leader == "none" and candidate.poll() is None and code == 0
rig.verdict(
    waits_unseen or rendered != leader,
    f"the leader of ledger is {leader}; render names {rendered}; fleet says "
    f"{report['elections']['led']} of {report['elections']['expected']} led, and exits with {code}",
)

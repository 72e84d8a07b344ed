"""The only instance fails its check, and stops. A `render` that starts should not list it.

Control: it is drained too.
"""

import kit
import rig

nodes = rig.cluster(1)
(rig.DIR / "t").write_text('{% for it in service("api") %}{{ it.id }} {% endfor %}')
check = ["--check-command=test ! -e failed", "--drainable"]
instance = kit.daemon(nodes, "register", "api", "10.0.0.1:80", "--id=a", *check)
assert rig.until(lambda: kit.listed(nodes, "api")), instance.log()
kit.tool(nodes, "render", "t:out")
(rig.DIR / "failed").touch()
assert rig.until(lambda: not kit.listed(nodes, "api"))
if rig.CONTROL:
    kit.tool(nodes, "drain", "api", "a")
kit.stop(instance)
kit.tool(nodes, "render", "t:out")
listed = (rig.DIR / "out").read_text().split()
rig.verdict(listed, f"the file lists {listed}")

"""A tenant has used up its watches. A plain `discover`, which only reads, then fails.

`control` leaves room for one more watch.
"""

from kit import *

node = rig.cluster(3, OPEN)[0]
node.put("/services/api/a", "10.0.0.7:80")
node.tool("limit", "set", "--prefix=/services/", "--watches", 2 if rig.CONTROL else 1)
follower = command("follower", [node], "discover", "api", "--watch")
assert rig.until(lambda: "10.0.0.7" in follower.text())
done = node.tool("discover", "api", check=False)
rig.verdict(
    done.returncode,
    f"discover exited with {done.returncode}: {(done.stdout + done.stderr).strip()}",
)

"""A prefix may have two watches, and its tenant has both open. Root runs the runbook's `history`.
The control leaves one watch free.
"""

import rig

[node] = rig.cluster(1)
node.put("jobs/key")
node.tool("limit", "set", "--prefix", "jobs/", "--watches", "2")
watches = [node.watch("jobs/key") for _ in range(1 if rig.CONTROL else 2)]
assert all(next(watch)["created"] for watch in watches)
done = node.tool("history", "jobs/", "--prefix", "--since", "10m", check=False)
rig.verdict(done.returncode != 0, f"history exits with {done.returncode} {done.stderr.strip()}")

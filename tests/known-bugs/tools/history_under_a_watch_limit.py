"""A prefix may have no watch. Its tenant reads its `history`. The control allows one watch."""

import rig

[node] = rig.cluster(1)
node.put("jobs/key")
node.tool("limit", "set", "--prefix", "jobs/", "--watches", "1" if rig.CONTROL else "0")
node.enable_auth(tenant="jobs/")
done = node.tool("history", "jobs/", "--prefix", "--user=tenant:pw", check=False)
assert done.returncode == 0 or "over the limit" in done.stderr, done.stderr
rig.verdict(done.returncode != 0, f"history exits with {done.returncode} {done.stderr.strip()}")

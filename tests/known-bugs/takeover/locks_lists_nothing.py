"""After a takeover a lock stays taken for a TTL beyond the hold, and `tidewater locks` does not list it.

`control` leaves the takeover out.
"""

import rig
import sites

nodes = rig.cluster(3)
survivor = nodes[2]
assert survivor.lock(survivor.grant(120))
if not rig.CONTROL:
    nodes[0].stop(), nodes[1].stop()
    sites.takeover([survivor], "--hold-grants=1s")
lease = rig.until(lambda: survivor.call("lease/grant", {"TTL": 60}))["ID"]
is_listed = "job" in survivor.tool("locks", check=False).stdout
is_taken = not survivor.lock(lease, 3)
rig.verdict(
    is_taken and not is_listed,
    f"the lock is {'taken' if is_taken else 'free'}, and `locks` {'lists' if is_listed else 'does not list'} it",
)

"""Clients poll a lock with a tryLock that waits 1 ms, and its holder releases it. The control does not wait."""

import jvm
import rig

nodes = rig.cluster(3)
clients = 32
app = jvm.Program(
    "TryLocks", ",".join(it.url for it in nodes), clients, 0, 10, 0 if rig.CONTROL else 1
)
refusals, taken = map(int, app.expect("result", 90).split())
# A few tries of each client may overlap the winning one.
rig.verdict(
    refusals > 10 * int(clients),
    f"with {clients} clients, tryLock said {refusals} times that another had a lock that nobody held; "
    + ("nobody got it in 10 s" if taken < 0 else f"it was taken after {taken} ms"),
)

"""A's Unlock is held up before it reaches a node. A repeats it, and locks again under that lease.

The first Unlock should not end the second tenure. Control: A locks again under a new lease.
"""

import json

from rig import CONTROL, cluster, verdict

[node] = cluster(1)
lease = node.grant(600)
unlock = {"key": node.lock(lease)["key"]}
body = json.dumps(unlock).encode()
delayed = node.connect()
delayed.request("POST", "/v3/lock/unlock", headers={"Content-Length": len(body)})
node.must("lock/unlock", unlock)
assert node.lock(node.grant(600) if CONTROL else lease)
delayed.send(body)
delayed.getresponse().read()
won = node.lock(node.grant(600))
verdict(won, "B was granted the lock while A holds it" if won else "B waits behind A")

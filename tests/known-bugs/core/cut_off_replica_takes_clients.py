"""A client connects to a replica a second after it was cut off. Its write should be refused.

Control: it connects after 10 s.
"""

import time

import rig

voters = rig.cluster(3, proxied=True)
replica = rig.Node(4)
replica.source = voters[0]
assert replica.start().commits()
rig.cut([replica], voters)
time.sleep(10 if rig.CONTROL else 1)
assert not replica.call("kv/put", {"key": rig.b64("key")}, timeout=20)
rig.verdict("timed out" in replica.error, f"the write ended with: {replica.error}")

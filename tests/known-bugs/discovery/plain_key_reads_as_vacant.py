"""A key without a lease blocks an election, so its candidate exits. `fleet` should say `blocked`.

Control: a candidate's key stays behind that key.
"""

import kit
import rig

[node] = nodes = rig.cluster(1)
node.put("/elections/stuck/x")
if rig.CONTROL:
    lease = node.grant(600)
    node.put(f"/elections/stuck/{int(lease):x}", lease=lease)
else:
    assert kit.tool(nodes, "elect", "/elections/stuck", "a", check=False).returncode
elections = kit.fleet(nodes)[1]["elections"]
rig.verdict(elections["blocked"] != 1, f"fleet says {elections}")

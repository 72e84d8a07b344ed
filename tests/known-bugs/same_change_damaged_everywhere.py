"""The same change is damaged in the history files of all three voters.

A watch of another key should still get its retained past. Control: one voter's copy is whole.
"""

import os

from rig import CONTROL, boot, cluster, until, verdict

nodes = cluster(3, "--snapshot-count=100")
first = nodes[0].put("key")
# It cannot be compressed, so its middle is in the files as it is.
value = os.urandom(3000)
middle = value[1500:1532]
nodes[0].put("victim", value)
for _ in range(2000):
    nodes[0].put("busy", "x" * 100)
assert until(
    lambda: nodes[0].put("busy") and all(any(it.data.glob("history/*.history")) for it in nodes), 60
)
for node in nodes:
    node.stop()
for node in nodes[:2] if CONTROL else nodes:
    segments = [it for it in node.data.glob("history/*.history") if middle in it.read_bytes()]
    assert segments, f"{node.name} has not sealed the change"
    for segment in segments:
        with segment.open("r+b") as file:
            file.write(segment.read_bytes().replace(middle, bytes(len(middle))))
boot(nodes)
# A watch of the damaged key makes the nodes read it.
assert until(lambda: nodes[0].outcome_of_watch("victim", first), 60)
outcome = until(lambda: nodes[0].outcome_of_watch("key", first))
assert outcome
is_lost = "events" not in outcome
verdict(is_lost, f"the history before the damage is {'compacted' if is_lost else 'kept'}")

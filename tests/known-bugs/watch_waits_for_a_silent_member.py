"""Two of three voters lose their history files, and the third is down.

A watch from the past should get its events or "compacted". Control: the third is up.
"""

from rig import CONTROL, cluster, until, verdict

nodes = cluster(3, "--snapshot-count=100")
first = nodes[0].put("key")
for _ in range(2000):
    nodes[0].put("busy", "x" * 100)
assert until(
    lambda: nodes[0].put("busy") and all(any(it.data.glob("history/*.history")) for it in nodes), 60
)
for node in nodes:
    node.stop()
for node in nodes[:2]:
    for segment in node.data.glob("history/*.history"):
        segment.unlink()
for node in nodes if CONTROL else nodes[:2]:
    node.start()
assert nodes[0].commits()
outcome = until(lambda: nodes[0].outcome_of_watch("key", first), 30)
verdict(
    not outcome,
    f"the watch got {'an answer' if outcome else 'nothing for 30 s, with a majority up'}",
)

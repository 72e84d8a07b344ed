"""The preferred site's link loses 15% of its packets. The leader should stay away from it.

Control: the link is down.
"""

import random

import rig
import wan

nodes = [wan.near(1), wan.near(2), wan.far(3)]
for node, site in zip(nodes, ["near", "near", "far"]):
    node.flags += [f"--site={site}", "--leader-sites=far"]
near, _, far = wan.found(nodes)
far_id = far.must("maintenance/status", {})["header"]["member_id"]
dice = random.Random(1)


def far_leads():
    return (near.call("maintenance/status", {}) or {}).get("leader") == far_id


def lose_some(_packet):
    wan.Link.is_up = dice.random() > 0.15


assert rig.until(far_leads, 90)
wan.Link.is_up = False
assert rig.until(lambda: not far_leads() and near.commits())
if not rig.CONTROL:
    wan.Link.on_packet = lose_some
returned = rig.until(far_leads, 150)
rig.verdict(returned, f"the leader has {'returned' if returned else 'stayed away'}")

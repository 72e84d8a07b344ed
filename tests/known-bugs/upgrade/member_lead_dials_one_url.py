"""Moves the leadership in a cluster whose members each advertise a shared URL, and then their own.

The shared URL stands for a load balancer, and leads to n1. The control advertises only their own.
"""

import rig

nodes = rig.planned(3)
for node in [] if rig.CONTROL else nodes[1:]:
    node.flags.append(f"--advertise-client-urls={nodes[0].url},{node.url}")
rig.boot(nodes)
everyone = ",".join(node.url for node in nodes)


def tool(*args):
    return rig.run(rig.TIDEWATER, *args, "--endpoints", everyone, check=False)


assert rig.until(lambda: tool("status").returncode == 0 and tool("locks").returncode == 0)
for name in ("n2", "n3", "n1"):
    if not rig.until(lambda name=name: tool("member", "lead", name).returncode == 0, 8):
        rig.verdict(
            True,
            f"`member lead {name}` keeps failing: {tool('member', 'lead', name).stderr.strip()}",
        )
rig.verdict(False, "each member was made leader")

"""Restores at a second site, then restores that cluster's own backup there, both with --no-rehearsal.
The first site then returns. The control leaves the second restore out.
"""

import time

import rig


def restore(file):
    epoch = int(time.time())
    for node in new:
        rig.run(
            rig.TIDEWATER,
            "restore",
            file,
            "--epoch",
            epoch,
            "--no-rehearsal",
            "--hold-grants=1s",
            *node.identity(),
        )
    rig.boot(new)


old = rig.cluster(3)
time.sleep(1)
old[0].tool("backup", "first")
for node in old:
    node.stop()
new = [rig.Node(number) for number in (6, 7, 8)]
for node in new:
    node.members = new
restore("first")
time.sleep(2)
if not rig.CONTROL:
    new[0].tool("backup", "second")
    for node in new:
        node.stop().wipe()
    restore("second")
for node in old:
    node.start()
if rig.until(lambda: all(node.process.poll() is not None for node in old), 20):
    assert all("superseded" in node.log() for node in old)
    rig.verdict(False, "the first site exits as superseded")
held = [bool(site[0].lock(site[0].grant(60))) for site in (old, new)]
rig.verdict(all(held), f"20 s after the first site's return, each site grants the lock: {held}")

"""A clone of a voter's disk is started twice, and reaches one voter, which then stops.

Later that voter, the original and one more are a majority, and should commit. Control: no clone starts.
"""

import os
import shutil

import rig

nodes = original, second, third, fourth, witness = rig.cluster(5)
assert original.commits()
for node in nodes:
    node.stop()
if not rig.CONTROL:
    clone = rig.Node(1, nodes)
    clone.data = shutil.copytree(original.data, rig.DIR / "clone")
    # A clone of the disk has these files' inodes.
    for name in "log/birthmark", "log-reach", "log-reach-spare":
        if (original.data / name).exists():
            (clone.data / name).unlink()
            os.link(original.data / name, clone.data / name)
    witness.start()
    # Its second run is later than the original's, even if that begins a new one.
    for _ in range(2):
        (rig.DIR / "clone.log").unlink(missing_ok=True)
        clone.start()
        assert rig.until(lambda: "2 of 5 answer" in clone.log()), clone.log()
        clone.stop()
    witness.stop()
rig.boot([original, second, third, fourth])
assert original.commits()
third.stop()
fourth.stop()
witness.start()
# A write may still commit before the original has heard of the clone.
rig.until(lambda: "a later run" in original.log(), 10)
commits = second.commits(30)
rig.verdict(not commits, "they commit" if commits else "they commit nothing in 30 s")

"""A cluster is restored at a new address, and the old one starts again. It should not commit.

Control: the restore has --no-rehearsal.
"""

import rig

[old] = rig.cluster(1)
old.tool("backup", "file")
old.stop()
new = rig.Node(2)
rig.run(rig.TIDEWATER, "restore", "file", *new.identity(), *["--no-rehearsal"] * rig.CONTROL)
assert new.start().commits()
old.start()
goes_on = not rig.until(lambda: old.process.poll() is not None, 15) and old.commits()
rig.verdict(goes_on, "both clusters commit" if goes_on else "the old cluster does not commit")

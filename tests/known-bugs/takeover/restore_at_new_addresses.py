"""A backup of 0.4.0 is restored at a new address, and the old cluster starts again. It should not commit.

Control: this build made the backup.
"""

import os
import time

import rig

old = rig.Node(1)
old.program = [rig.TIDEWATER if rig.CONTROL else os.environ["TIDEWATER_LAST_RELEASE_BIN"], "serve"]
old.start().ready()
time.sleep(3)  # The member publishes its URLs.
old.program = [rig.TIDEWATER, "serve"]
old.tool("backup", "file")
old.stop()
new = rig.Node(2)
rig.run(rig.TIDEWATER, "restore", "file", *new.identity(), "--no-rehearsal")
assert new.start().commits()
old.start()
goes_on = not rig.until(lambda: old.process.poll() is not None, 15) and old.commits()
rig.verdict(goes_on, "both clusters commit" if goes_on else "the old cluster does not commit")
